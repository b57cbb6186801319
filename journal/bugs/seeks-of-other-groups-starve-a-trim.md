# Seeks of other groups starve a trim

## Found by

An independent test of the unreleased guard of trims.

## How it showed

Beside 600 to 800 unrelated seeks a second, 0 to 6 trims ended in 10 s, against about 200.

## Cause

The whole cluster has one count of seeks, and each outdates every trim on its way.

## Fix

**It is open, and no fix has been tried.** A count for each reader would outdate only the trims that concern it.

## Cost

None yet.

## Test

The expected failure `seeks-of-other-groups-starve-a-trim` in `knownbugs`.
