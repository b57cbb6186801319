# A loss during an upgrade cannot be accepted while a machine is gone

## Found by

An independent test of the fixes of `set accept-loss`, on real processes.

## How it showed

At cluster version 3, with a storage machine gone, `set accept-loss` asked for `upgrade finish`. That waited for the
gone node, and `set replace` waited for the loss to be accepted.

## Cause

The command no longer trims readable events, and a gap needs version 4, which every listed node must have confirmed.

## Fix

`upgrade finish` leaves out a node that does not answer, if it is no server and every set that lists it is dropping it. The
survey of `set accept-loss` leaves out such nodes too. The leader also hangs up on the node. So one that was only paused, and
runs too old a release, must shake hands before it gets a ledger of the new version, and is then refused.

## Cost

If such a node comes back on the earlier release, it must be upgraded before its disk can be used.

## Test

`TestALossDuringAnUpgradeCanBeAcceptedWhileAMachineIsGone` in `internal/server`.
