# A size rule was refused for events that had been read

## Found by

An independent test of the changes to retention, before they were released.

## How it showed

A group had yet to read only the newest event of each of 1,000 streams. A size limit that kept the newest 20 was refused, since the group "still needs events that are past the limit". No release had this.

## Cause

The guard read at most 256 events to learn their log index. It took any further one for unread, and reported that guess as a fact.

## Fix

It reads up to 20,000, and past that says that there are too many streams to check. A sweep that returned each trim's log index would need no such limit, but it needs a new message between nodes.

## Cost

One read for each such stream. The command took 0.2 s for 1,000 streams on a busy machine.

## Test

`TestASizeLimitIsAcceptedForManyStreamsWhoseOldEventsWereRead` in `internal/testing/nodesim`. No test reaches the new limit.
