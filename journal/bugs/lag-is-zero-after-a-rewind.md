# A group that was just rewound showed a lag of 0

## Found by

An independent test of the readers, on real processes.

## How it showed

After `group seek --start` the lag fell to 0 ms, with all events unread.

## Cause

The time of the seek, or of the group's creation, was taken as the time that the share had reached.

## Fix

Until such a share saves a position, its lag is the age of the time sought, or else of the cluster, and at least 3 s.

## Cost

A new group that starts at the oldest event shows a high lag until its consumers run.

## Test

`TestAGroupThatHasReadNothingHasNotCaughtUp` in `authority/replica`.
