# A read that resumed with no mark skipped events after a recovery or a restore

## Found by

A review of the manual's caveats and assumptions.

## How it showed

A reader had saved the number 3. A recovery lost event 2, and new events took the numbers 2 and 3. The reader got only the last of
them, and no error.

## Cause

The mark was optional, and a read without one was never checked.

## Fix

Such a read is refused if it starts past the stream's end at the fork. The mark `any` turns that off. `ReadInbox` gives the mark
of the empty log, which means the same and which servers of 0.5.0 accept too, since its cursor goes back together with the inbox.

The server cannot tell when a number was learnt, so the refusal never lapses. In a cluster that has been recovered or restored,
even a read of what was just appended needs a mark, and the inbox readers of 0.5.0 stop until they are upgraded. The rule
holds from cluster version 6 on. At first it [left out earlier recoveries](read-with-no-mark-skips-after-a-recovery-at-version-5.md).

## Test

The conformance rule `ARecoveryMakesNoReaderSkipOrRepeat`, and `TestReadsNeedMarksAfterARecoveryOrARestore` in
`internal/authority/state`.
