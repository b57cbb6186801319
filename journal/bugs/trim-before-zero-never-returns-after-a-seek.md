# A trim before 0 never returned after a seek

## Found by

An independent test of the unreleased guard of trims.

## How it showed

After any seek, such a trim was sent again until its deadline, with about 170 log entries a second.

## Cause

The guard's answer gives the count of seeks only if it was asked about some event, so apply took every such trim for one that a seek had overtaken.

## Fix

A trim before 0 deletes nothing, and is not guarded.

## Cost

None.

## Test

`TestATrimBeforeZeroNeedsNoGuard` in `internal/door`.
