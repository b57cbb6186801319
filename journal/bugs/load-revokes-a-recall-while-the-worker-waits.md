# Load had a recall revoked while the worker waited for its appends

## Found by

An independent test of overload found it in Python and TypeScript. The test of that fix found a part of it in Go.

## How it showed

A worker had sent 4 MB over a link that needed two lease times for them, and its shard was recalled. The lease was revoked, and
the appends were refused.

## Cause

Python and TypeScript never said `flushing`. Go [said it](recall-runs-out-behind-a-busy-door.md) only once the release had begun, but a handler that is waiting in `Send` or
`Flush` cannot begin it.

## Fix

All three say it while a recalled lease is being released, and also while the service has held the lease up since the last renewal. In
Go that means that one call is still waiting, and in the others that an earlier append is still unanswered.

## Cost

While answers are that late, a handler that ignores a recall keeps its shard for up to six lease times.

## Test

The conformance rules `ARecallWaitsForLateAnswers` and `ARecallWaitsForAHandlerThatIsFlushing`, and
`TestRenewalsExtendARecallWhileOneCallOfItsHandlerWaits`.
