# A prune never freed a run that was mostly trimmed

## Found by

An independent test of backups, on real processes.

## How it showed

Eight streams were each trimmed to their last tenth, and no prune freed anything.

## Cause

The prune gave up if none of four evenly spaced events was trimmed, and all four fell in the kept tails.

## Fix

The samples [follow no pattern](regular-trims-are-never-reclaimed.md), and the first has 12 events. If between a fifth
and a half of the second is trimmed, the run's whole index decides.

## Cost

A prune reads up to 12 pages of each run's index instead of 4, and all of it for a run that is close to half trimmed.

## Test

`TestAPruneFreesARunThatIsTrimmedInARegularPattern` in `internal/testing/operations`.
