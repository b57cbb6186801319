# A Go worker panicked when it woke from a pause of over 30 s

## Found by

An independent test of crowds of workers.

## How it showed

A worker lost one datagram, and was paused for over 30 s just after that, with a session that outlasted the pause. When it woke, the client's own
goroutine followed a nil pointer. Six or seven of eight workers crashed in each run.

## Cause

The core called back into itself. While it chose a way for a lease's next batch, the chooser replaced the path, which had been idle for 30 s. Closing the path at once sent
all that waited, including that very batch. The outer call then went on with a batch that no longer existed. An ack, a new append or a renewal could reach the same state.

## Fix

Closing a path only sets a timer that is due at once, and that sends what the path has left unanswered. So no question to the chooser can send anything.
Checking the lease again after the question would have mended one of its three callers.

## Cost

What a closed path leaves is sent in the core's next step, which follows with no wait.

## Test

`TestALossThatIsMendedAfterALongPauseSendsEachAppendOnce` in internal/client/holder panics without the fix.
