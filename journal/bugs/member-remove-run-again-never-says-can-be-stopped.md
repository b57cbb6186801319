# `member remove`, run again, never said that the server could be stopped

## Found by

An independent test of the operator's commands, on real processes.

## How it showed

After an interrupted `member remove`, each further run failed with "not found among the members".

## Cause

The command waited until the others could do without the server, and then returned its earlier error.

## Fix

It succeeds, and says that the server was not found and that no set needs it. The cluster keeps no list of former members, so the words also fit a mistyped id. The id of a storage node is refused, by `member replace` too.

## Cost

`member remove` of an id that was never a member now exits with 0.

## Test

`TestRefusedChangesSaySo` in `cmd/driftproof`.
