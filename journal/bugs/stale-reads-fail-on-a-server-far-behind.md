# A server that had been down for a while served no stale read of a storage set

## Found by

An independent test of readers.

## How it showed

A follower was down while a set sealed a window and its nodes restarted. It came back alone, and its stale reads timed out.

## Cause

A node refuses an asker whose verdict lies inside a sealed run and is no longer remembered, since the asker might be in
a history that was given up. Nothing else could show that the history was the same.

## Fix

If the stream's last append is sealed in the server's state, the node now finds that cut among those inside a merged run.
If it is not, and the node refuses a stale read, the server fetches the stream's last event with no check of digests. It reads
on only if that event has the index, the time label and the service time of its own verdict (`query/stale.go`). The events come
from the node's present history in either case.

A stream that has unsealed verdicts of another set around its last append can still be refused by that other set.

## Cost

One more call for each page of such a read. No format or message changes.

## Test

`TestAServerThatIsFarBehindAnswersStaleReads` in `server`.
