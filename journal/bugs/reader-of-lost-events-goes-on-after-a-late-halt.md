# After a late halt, a reader of lost events went on with no error

## Found by

An independent test of epochs and recoveries.

## How it showed

Servers on old images used two numbers again, changed their leader, and only then halted. After the recovery, a reader that had the lost
events resumed with its mark, and never saw the new ones.

## Cause

A halt guesses that the logs parted where the last leader began. The reader's mark was judged by that guess.

## Fix

A mark shares the log no further than the last index that has its own lineage. If the log never had that lineage and the fork is a halt's,
nothing counts as shared. Such a reader must then discard all that it has read, even if it lost nothing.

## Test

`TestAForkThatAHaltGuessedProvesNothing` in `internal/authority/state`.
