# The old state came back after a seek to the start

## Found by

An independent test of the changes to retention, before they were released.

## How it showed

A handler was mended, and `pool seek --start` built its state anew. The block went past the old snapshot, the worker restarted, and it loaded the state from before the seek. No release had this.

## Cause

A snapshot that is ahead of the cursor is kept, since it may be all that is left of some events. But it was replaced only when the next one was due, and a new holder loads any that the cursor has reached.

## Fix

When a state that is built anew has handled the old snapshot's last event, the Go and the Java client store it, and only then move the cursor there. So there is no moment at which a kill brings the old one back. The new snapshot is as far ahead as the old one was, and a holder that finds it so builds the state again.

Storing it after the cursor would have left such a moment. The manual's steps for Python and TypeScript stop at a snapshot that is ahead, and now say to drop it before going on.

## Cost

One more snapshot for each such seek. The block waits there while another worker holds the snapshots' stream. Each event costs the test of a flag.

## Test

`TestAStateThatWasBuiltAnewOutlastsItsHolder` and `TestNoReaderIsPassedUnlessACommandIsForced` in `internal/testing/nodesim`, and `aStateThatIsBuiltAnewReplacesTheSnapshotThatItReaches` in Java's `StateIT`.
