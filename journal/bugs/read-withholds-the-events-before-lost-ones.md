# A read withheld the events before lost ones

## Found by

A new test of the refusals of `set accept-loss`.

## How it showed

The refusal tells the operator to save a stream's earlier events with `driftproof read`, and then to trim them. But the read
waited without giving the last page of those events, which for a short stream is all of them.

## Cause

A page that reached events which no node could give failed as a whole.

## Fix

A page that has some events is sent, and the next read meets the failure. A gap was already treated that way.

## Cost

A page may be shorter while a set is unavailable.

## Test

`TestEventsThatALostTrimFreedAreNotGivenUpWithEarlierOnes` in `internal/server`.
