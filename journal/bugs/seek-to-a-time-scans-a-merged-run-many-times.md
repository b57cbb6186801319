# A group that was moved to a time inside a merged run stalled

## Found by

An independent test of large histories, on real processes.

## How it showed

With 60 million events in one run, the first page after `group seek --since` took about 30 s, and `group peek` timed out.

## Cause

The search halves a stretch of the log. A run is sorted by stream, so a probe that finds few events reads all of it. The search went on halving even a stretch that a probe had just shown to be empty.

## Fix

A probe that reaches its end rules out all that it has covered, and the next one takes all that is left. The search still reads the run a few times.

## Test

`TestASearchForATimeReadsAMergedRunOnlyAFewTimes` in `internal/authority/query`, in which a search took up to 16 passes before.
