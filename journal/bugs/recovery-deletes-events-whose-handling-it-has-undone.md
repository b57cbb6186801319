# A recovery deletes events whose handling it has undone

## Found by

An independent test of leads that had never been tried.

## How it showed

The servers' images had 100 unhandled events. A pool handled them, the age limit trimmed them, and the storage nodes freed them. After a recovery from the images, they were in neither the inbox nor the pool.

## Cause

The items and the cursor are lost with the log, but freed bytes do not come back, so the trim is committed again.

## Fix

The missing rule is that **an event is not freed while a recovery could undo its handling.** No node can keep that rule, so this stays open.

- A node cannot know which images exist. One may have been taken while the event was unhandled, and may be put back at any later time. So the rule forbids freeing for good, unless the handling outlasts the servers' going back.
- The handling cannot outlast that. A group's position, and the items and cursor of a block in set 0, are only on the servers. They are among the appends after the fork, which [the assumptions](../../docs/reference/guarantees.md#operators) give up.
  To copy all of them elsewhere before anything is freed is to take a backup, and a backup already has the events.
- An erasure promises that trimmed bytes are on no disk, so it contradicts the rule outright.

The trial now moves the block to the servers, and searches every data folder before the recovery begins. No file has the events or the cursor, so no recovery could do better.

We built what comes nearest, in [a patch](../patches/free-trims-late.diff): the nodes free a trim that has waited for readers only after a delay, which was 30 s for the trial.

| Trial with that patch | Outcome |
| --- | --- |
| The servers go back 20 s after the trim | The inbox has all 100 events |
| They go back once the delay has passed | All 100 are lost, as without it |
| They go back at once, after an erasure | All 100 are lost |

So a delay of D protects images up to the age D, for D's worth of disk. An age limit that is longer by D does the same today, except after a backlog. A useful D would be hours or days, and would keep the disks full for that long after a reader's outage, which is
when they are fullest. We left it out.

| Other option | Why not |
| --- | --- |
| Take the items and the cursor from the storage nodes' lost bundles | They are past the fork, where numbers and tokens are given out again. It does nothing for a block in set 0 or a group |
| Count the limit from when an event was handled | It is the delay again, with the limit as its length |
| Move the cursor on with the trim | The reader would skip in silence the events whose items are lost |
| Do not commit the trim again while some node still has the events | A run does not say whether a rule or an operator has trimmed them, and events that an operator deleted must not come back |

## Cost

The reader stops with an error, and skips nothing by itself. A backup has the events.

## Test

The expected failure `recovery-deletes-events-whose-handling-it-has-undone` in `knownbugs`.
