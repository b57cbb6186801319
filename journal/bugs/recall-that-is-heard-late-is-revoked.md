# A recall that was heard late was revoked while the worker flushed

## Found by

The conformance rule `ARecallWaitsForLateAnswers`, which failed once with 240 tests on six cores. Its output was not kept. We added up the rule's times, found this margin, and
showed it on a false clock.

## How it showed

The lease was revoked, though the worker had heeded the recall and was only waiting for its appends.

## Cause

Behind its own appends, a worker hears of a recall from a renewal's answer, up to a third of the lease late. Its renewals then said `flushing` only once a quarter of the lease had passed.
Renewals are a quarter to a third of the lease apart, so the first often missed that, and the second could leave with only a twelfth of the lease to spare. That is 250 ms for a lease of 3 s, in which two
messages must cross a loaded machine.

## Fix

In every client, the first renewal says it. The threshold is gone, and the margin is a third of the lease.

## Cost

A renewal that happens to go during a quick release also extends the session's other recalls, by up to a quarter of the lease more than before.

## Test

`TestTheFirstRenewalExtendsARecallThatWasHeardLate` in `internal/client/holder`.
