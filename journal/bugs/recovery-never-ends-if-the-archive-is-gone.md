# A recovery never ended if the archive was gone for good

## Found by

A reading of the code, during work on [the wait for the archive](recovery-takes-no-appends-while-the-archive-is-down.md).

## How it showed

The servers went back while the store failed every request. After the vouch no set took appends, and `archive move` to a copy was never accepted.

## Cause

A node enters the new epoch only once it has listed the archive. A move asked only nodes that have all their events, which none has before it enters the epoch. And `archive forget` needs a move first.

## Fix

A move now asks every node that answers. Only the first attach needs complete nodes, since it looks for the objects that they have archived. After `archive forget`, the nodes list the new address and go on.

## Cost

None.

## Test

`TestARecoveryEndsOnceAnArchiveThatIsGoneHasBeenGivenUp` in `internal/server`.
