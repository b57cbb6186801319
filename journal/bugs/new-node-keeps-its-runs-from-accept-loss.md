# A new node kept its runs from `accept-loss`

## Found by

A test of a lost replacement, which hung in about half of its runs before the epochs were released.

## How it showed

A recovery lost the replacement of all of a set's nodes, whose old disks were gone. `set accept-loss` was then refused for ever, because the new nodes
would not give their runs: "it may hold events that have been erased elsewhere".

## Cause

A node shares its runs only once the last erasure has ended on its own disk. A new node notes that in its first round of upkeep, about a second after it
has copied them. The log went back before that, and a node that no set lists has no rounds.

## Fix

A folder that began empty has taken only runs that were clean for the erasure in its first ledger. The cut now counts that erasure as ended.
At first that was kept only in memory, so a node that also restarted before its first round still refused. It is now written before the first run.

## Test

`TestTheNodesOfALostReplacementGiveTheirEventsBack` in `internal/server`. It hung in 8 of 12 runs without the fix, and in none of 16 with it.
The restart is in `TestANewNodeSharesItsRunsThoughItRestartsBeforeItsFirstRoundAndIsCut` in `internal/storage`.
