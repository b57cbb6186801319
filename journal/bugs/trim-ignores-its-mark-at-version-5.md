# A trim ignored its mark until the upgrade was finished

## Found by

An independent test of [the fix that gave trims a mark](trim-with-a-number-from-before-a-recovery-deletes-new-events.md), on real processes. No release had it.

## How it showed

A cluster had been recovered under 0.5.0, and ran the new program at version 5. `trim --before 3 --mark` with a lost event's mark succeeded, and deleted the event that had taken its number. A read with that mark was refused.

## Cause

Version 5 takes no mark with a trim, so the Go client first tries without one. That try always passes there.

## Fix

At version 5 the client first reads from that number with the mark, and refuses the trim if the read is refused. A recovery between the two is caught by the trim's stamp.

## Cost

Such a trim takes one more request, and waits while its stream cannot be read. A trim with no mark, or with `any`, does not.

## Test

`TestATrimHeedsItsMarkBeforeTheUpgradeIsFinished` in `internal/server`, which fails without the fix.
