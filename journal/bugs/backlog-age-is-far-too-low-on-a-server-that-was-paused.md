# A server that had been paused gave a backlog's age far too low

## Found by

An independent test of worker state and retention.

## How it showed

After a pause of 30 s, one server said that a backlog was 9 s old, while the others rightly said 40 s.

## Cause

Each server notes the partitions' ends once a second, and dates an event by the first note that has it. So all that came in the pause was dated to its end.

## Fix

Notes count only while the last look is at most 3 s old in service time. Otherwise they are dropped, and the event is read for its age, as after a start.

## Cost

After a pause, a server reads one event for each block that is behind, and says that the age is unknown until then.

## Test

`TestNotesFromBeforeAPauseDateNoEvent` in `internal/authority/query`.
