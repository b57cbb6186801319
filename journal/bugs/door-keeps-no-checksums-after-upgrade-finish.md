# A door kept no checksums after `upgrade finish`

## Found by

An independent test of the fixes to the clients.

## How it showed

After an upgrade to version 6, a new producer published three events over HTTP. A second publish under its name had another event
in the middle. It was confirmed, and that event was not stored.

## Cause

The door had cached the inbox at version 5, with no epoch. It relies on a refusal to learn that its cache is out of date, but
apply takes a publish with no epoch at any version, and then keeps no running checksum.

## Fix

The door uses no cached inbox that lacks an epoch. Until the upgrade is finished, each publish over HTTP or gRPC thus costs one
more look-up. Asking for the door's own version would spare that, but a door can learn of an upgrade late.

## Test

`TestAPublishAfterAnUpgradeNamesItsEpoch` in internal/door/web.
