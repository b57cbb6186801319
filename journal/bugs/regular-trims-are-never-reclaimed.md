# A run that was trimmed in a regular pattern freed no space

## Found by

An independent test that followed up earlier suspicions, on real processes.

## How it showed

Nine of every ten streams of a run were trimmed, and the run kept all its bytes.

## Cause

The sample's 64 events were evenly spaced, and all fell in kept streams. Chance did the same to runs that were a little
over half trimmed.

## Fix

Each event of a sample is from a pseudo-random place in its stretch. If between a quarter and a half of a sample is
trimmed, the run's whole index decides. Drawing afresh now and then was rejected, since in time it would rewrite runs
that are far from half trimmed.

## Cost

A run's index is read up to 16 more times in its life.

## Test

`TestARunThatIsHalfTrimmedIsRewrittenWhateverThePattern` in `internal/storage`.
