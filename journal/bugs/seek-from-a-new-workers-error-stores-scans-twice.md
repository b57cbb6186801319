# The seek that a new worker's error advised stored scans twice

## Found by

An independent test that built a shop from the manual.

## How it showed

In a rolling deploy, a new worker failed and advised `pool seek --cursor 30+`. An old worker took the block and went on. The pasted command took the cursor back, and 30 of 168 scans were stored twice.

## Cause

The advice names an absolute position, as if the block had stopped at every worker.

## Fix

From version 8, apply refuses a cursor `N+` once a worker has stored a higher one. That covers the advice of all four clients, those of earlier releases too.

Moving to the higher of the two numbers would have done what the operator meant. But a command that was pasted days later would then give up a later trim's events unasked.

## Cost

To go back on purpose with such a cursor takes `--force`. The first fix demanded that of `0+` too, which no error advises, and which is how one rebuilds a state from the oldest kept event.

## Test

`TestASeekInAnInboxIsJudgedWhenItIsApplied` in `internal/authority/state`.
