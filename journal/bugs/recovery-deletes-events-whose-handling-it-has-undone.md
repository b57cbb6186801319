# A recovery deletes events whose handling it has undone

## Found by

An independent test of leads that had never been tried.

## How it showed

The servers' images had 100 unhandled events. A pool handled them, the age limit trimmed them, and the storage nodes freed them. After a recovery from the images, they were in neither the inbox nor the pool.

## Cause

The items and the cursor are lost with the log, but freed bytes do not come back, so the trim is committed again.

## Fix

**It is open, and no fix covers images of any age.** Take an image at any moment at which an event is unhandled. Whenever retention frees that event, a recovery from this image afterward needs it.
So the event must never be freed, or its handling must survive the recovery. We weighed these, and built none:

| Option | Why not |
| --- | --- |
| Take the items and the cursor from the storage nodes' lost bundles | They are past the fork, where numbers and tokens are given out again. A group's saves are only in the lost log |
| Count the limit from when an event was handled | It covers only images younger than the limit, as a longer limit does today, and the trial would still fail. After an outage it would keep the disks full for another whole limit |
| Wait a fixed time before freeing | That only moves the age of the image at which events are lost |

## Cost

The reader stops with an error, and skips nothing by itself. A backup has the events.

## Test

The expected failure `recovery-deletes-events-whose-handling-it-has-undone` in `knownbugs`.
