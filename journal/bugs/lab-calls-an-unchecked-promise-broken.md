# driftlab called a promise broken when it could not check it, and lost the message

## Found by

The tracing of [three runs](../three-unexplained-runs.md) that had reported a broken promise.

## How it showed

A group that was still reading broke promise 2, and a copy that was not compared broke promise 7. A server that the fault injector had stopped counted as a crash. Nobody could tell afterward, since the text was only on the terminal.

## Cause

The lab had one name for "wrong" and "unknown". The same mistake also hid findings:

- If no server could be read back, all that the readers and the read-back had found until then was dropped, and only one server's reason was kept.
- All findings of the fleet counted as one kind, of which three were kept.
- A merge passed a run whose storage host had never compared the copies.
- The record was copied before the data was deleted, so on a full disk it was lost.

## Fix

These begin with `not checked:`, and still fail the run: readers that were getting events in their last 3 s, a server that gives no answer, events that the lab reached only at their age limit, copies that were not compared, a search for a linearization
that ran out of time, and an end that the injector caused. A failed run also says if its disk is full. Anything else is a broken promise, such as a reader that has stopped getting events, or events that went before their age.

A failed run keeps `report.json` beside its logs, with up to 1,000 violations of each kind. Findings are kept when the check cannot be finished, and a missing comparison fails the run.

## Cost

None for the product. If one share of a group is stuck while others are still reading, the run fails as not checked.

## Test

`TestAGroupThatIsStillReadingIsNotCheckedAndOneThatHasStoppedBreaksAPromise` and the other tests in `check/violations_test.go`, `TestCopiesThatWereNotComparedFailTheRunUnderThatName`,
`TestOnlyAnEndThatTheInjectorCausedIsPutDownToTheLab`, `TestARunThatWasNotCheckedFailsUnderThatName` and `TestAServerThatDiesByItselfIsAViolation`.
