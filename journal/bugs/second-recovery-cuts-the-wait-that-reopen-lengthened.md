# A second recovery cut the wait that `reopen` had lengthened

## Found by

An independent reading of the rules of apply.

## How it showed

In the state machine, a wait of 11 minutes became one of 11 s.

## Cause

`reopen` changed the wait, and not the longest lease that the cluster remembers.

## Fix

From cluster version 6 it raises that too, and so the servers' records have it. Later recoveries wait as long, unless they are given
`--longest-lease`.

## Test

`TestASecondRecoveryKeepsTheWaitThatReopenLengthened` in `internal/authority/state`.
