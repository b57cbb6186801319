# The Go client could probe a path that it had just closed

## Found by

An independent reading of the client. It was never seen with real processes.

## How it showed

In a test, the check of the connection closed an idle path, and the check of the path then probed it. A real client would follow a nil pointer there.

## Cause

The chooser went through a copy of the times at which its checks were due.

## Fix

It reads each time just before the check.

## Cost

None.

## Test

`TestAPathThatOneCheckClosesIsNotProbedByTheNext` in internal/client/chooser. `TestLongPausesAtAnyMomentLoseNoAppend` in internal/client/holder looks for more of this kind.
