# A backlog's age started again with its server, so `retention set` deleted unhandled events

## Found by

A trial of the unreleased backlog on real programs.

## How it showed

A pool was 1,000 events and 30 s behind, and an age limit of 15 s was refused. After the servers had restarted, the backlog's age was 0, the same command succeeded, and all 1,000 events were deleted unread.
The alerts on that age also ended at each restart.

## Cause

Each server dates events by its own notes of where the partitions end. For an event from before its first note, it gave that note's age, which is only a lower bound. The command took it for the age.

## Fix

The server reads the time of such an event, in the background and when pools are listed. Until it has, the backlog says that its age is unknown, and the command refuses.
Besides, a new age limit now [waits for the pool](../retention-waits.md) by the cursors, so only a strict one depends on the age.

## Test

`TestABacklogKeepsItsAgeThroughARestart` in `internal/testing/nodesim`, which failed without the fix.
