# Clients kept moving to a gateway that refused their key

## Found by

An independent test of the fixes to the clients.

## How it showed

Java, Python and TypeScript clients of one key moved to a crowded gateway about once a minute, and their appends waited 3 s.

## Cause

Probes were told only that a door was [full](python-clients-dial-full-gateways-for-ever.md), and [one key no longer fills it](one-keys-connections-shut-out-everyone.md).

## Fix

Probes are also told when a key has no room for another client.

## Cost

None.

## Test

`TestOneKeyLeavesPlacesForOthersAndLosesItsOwnWhenItIsRevoked` in `internal/door` calls the new code, so only the trial was seen to fail.
