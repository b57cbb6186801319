# A learner that could not copy kept sound ones from voting

## Found by

An independent test of the fixes for growing a cluster, on real processes. No release had the bug.

## How it showed

A server that could not finish its copy was added, and then a sound one. The sound one stayed a learner for good, and the status did not say why.

## Cause

Learners [copy one at a time](crash-while-growing-loses-events-with-no-bad-disk.md). One kept its turn for as long as it followed the log, whatever it reported.

## Fix

A learner that has reported a problem for 3 s of its turn gives way to the waiting one that has had the fewest turns. The time doubles with each turn that this one has had.
With a fixed time, learners that share a harmless problem could interrupt each other's long copies for ever. The status says which server waits for which, and the leader logs when it ends a turn.

The simulation's check that no run leaves a sound disk excused every learner. It now excuses only one whose turn a leader has ended.

## Cost

Learners that all have a problem take turns, and may copy some events again.

## Test

`TestALearnerThatCannotCopyGivesWayToOneThatCan` in `testing/nodesim`, and `TestLearnersThatAllHaveAProblemStillFinishALongCopy` and `TestALearnerWithNoProblemKeepsItsTurn` in `authority/controller`.
