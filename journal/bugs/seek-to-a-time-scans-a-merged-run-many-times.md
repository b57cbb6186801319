# A group that was moved to a time inside a merged run stalled

## Found by

An independent test of large histories, on real processes.

## How it showed

With 60 million events in one run, the first page after `group seek --since` took about 30 s, and `group peek` timed out.

## Cause

The search halves a stretch of the log. A run is sorted by stream, so a probe that finds few events reads all of it. Each halving began at the first stream again.

## Fix

After a probe that has found few events, the next takes all that is left, and goes on to the run's end. So the search reads the run once or twice.

The first attempt did that only after a probe that had reached its end, and still began again at the first event found. It passed a test whose pages were bounded by the
events that they gave. Real pages are bounded by the events that they look at, so the real search was no quicker. The test now bounds them in that way.

## Test

`TestASearchForATimeReadsAMergedRunOnlyAFewTimes` in `internal/authority/query`.
