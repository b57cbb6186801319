# A learner whose copy was stuck, and that reported nothing, held up the others

## Found by

It was a known limit of [the fix for learners that report a problem](a-stuck-learner-blocks-sound-ones.md).

## How it showed

A new server answered the leader, and its copies from its peers kept failing. A second new server waited behind it for good.

## Cause

A learner gave way only while it reported a problem, and a copy that fails at the peer's end is none.

## Fix

The leader notes how many bytes of runs the learner lacks. One that has come no closer for 30 s gives way to one that waits, and that time doubles with each turn that the other has had. What it lacks is counted, and not what it has, since new appends raise that.

## Cost

If two learners are added at once and a single run takes over 30 s to copy, they take turns, and begin that run again.

## Test

`TestALearnerWhoseCopyIsStuckGivesWayThoughItShowsNoProblem` in `internal/authority/controller`.
