# A large group forgot its earlier cursors at a second resize

## Found by

An independent reading of the code. A unit test then showed the loss of the cursors. The false report was not reproduced.

## How it showed

A group of 1,000 shares kept only the cursors from before its last resize. A feed needs the earlier ones to tell that a trimmed
event had been handled, and otherwise reports it as missed.

## Cause

A group kept 1,024 old cursors in all.

## Fix

From version 6, it also always keeps those of its last 16 resizes. That only narrows the fault, which now takes 17 resizes before the
group has caught up. Apply cannot read a position, so it cannot tell which cursors are no longer needed.

## Cost

Up to 2 MiB of cursors for each group, where it was 128 KiB.

## Test

`TestALargeGroupKeepsItsCursorsOverSeveralResizes`.

[A second fix](group-reports-handled-events-as-missed-after-17-resizes.md) closed the rest.
