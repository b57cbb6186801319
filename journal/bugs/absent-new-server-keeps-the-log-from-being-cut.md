# A lone server never cut its log while an added server had not started

## Found by

An independent test of the core, on real processes.

## How it showed

After `member add` for a server that never started, the log kept every event, trimmed or not, until the disk was full.

## Cause

A log is not cut past the newest snapshot of another member, so that a damaged snapshot can be replaced. A learner that had never answered counted as having one at index 0.

## Fix

Only voters' snapshots count. Leaving out just the learners with no snapshot would not cover one that starts and then dies. A learner that is catching up still has the log kept for it, within the same limit as before.

## Cost

None.

## Test

`TestLoneServerCutsItsLogBesideALearnerThatNeverStarts` in `authority/consensus`.
