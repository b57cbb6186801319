# The Go client took its own waits for slow answers

## Found by

Traces of [the last waiters](../last-waiters.md) in `doors-fail`.

## How it showed

After a copy had confirmed a late renewal, a client's next append waited about 2 s for a silent gateway.

## Cause

The estimate of delay counted the client's own pause before that copy. It also counted a timer that was set for a time in the past as one that had fired late.

## Fix

The delay counts from the copy, and no timer is set in the past.

## Test

`TestTheWaitBeforeACopyIsNotTakenForASlowAnswer` and `TestALateDatagramIsNotTakenForAStallOfTheClient` in `internal/client/holder`.
