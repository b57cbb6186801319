# `archive forget` took a long listing for silence

## Found by

An independent reading of the fixes to the archive. It was never released.

## How it showed

Only in a test. An old address whose listing took over 3 s could be forgotten while it had the only copy of some events.

## Cause

The check gave the listing and all its reads 3 s in all.

## Fix

Only one small request must be answered in that time. If it is, the rest may take as long as the command allows.

## Cost

On a large archive, the command may need a longer `--timeout`.

## Test

`TestAPlaceWithALongListingIsNotOutOfReach` in `internal/storage`.
