# A source that reused numbers and then dropped them was resumed

## Found by

A review of the known issues, which had called it [impossible to fix](refused-source-is-resumed-in-silence.md).

## How it showed

While no worker ran, a source lost items 2 and 3, gave their numbers to new items, and dropped 1 to 3. The next worker went on at 4 with no error.

## Cause

A source that has merely dropped its items by age looks the same, and refusing both would have stopped every idle partition. But that argument
left out the worker that was running when the item aged out, and saw it happen.

## Fix

`Check` adds `~` to the cursor when the source drops the last item under a holder that has compared or stored it. A missing item without that
note is refused. The NATS example now checks while it is idle, as Kafka's did.

That also replaces most of the `!` mark. An end before the cursor no longer sets it, since [a deposed leader says the
same](stale-nats-replica-stops-a-sound-partition.md), and the mark then stopped a sound partition for good. Only another item in the last one's
place is proof. A count alone is still marked, because it has no checksum to fall back on.

Python and TypeScript now have the same logic and cursors, and all three follow one file of stories.

| Other option | Why not |
| --- | --- |
| Save the time of each check, and accept a missing item within the source's retention of it | It would cover outages too. But it needs clocks, a save on every idle partition, and a retention that no limit on size undercuts |
| JetStream's `LastTime`, or Kafka's leader epochs | Each fits one source, and the first only until another item comes |

## Cost

A partition stops, until `pool seek`, if its last item ages out during an outage or in the seconds around a handover. `NeverReuses` turns that off.
Cursors of earlier releases have no note, so the same happens once to a partition whose last item is already gone.

What is left is a source that brings back items after it was seen to drop them, reuses their numbers and drops them again, all unseen.

## Test

`TestSourceStories` in `internal/testing/client`, and the same stories in both other clients. Two cases of `TestSourceResumesOrSaysWhyNot` had
demanded the unsafe resume, and now demand the refusal. Four tests that dropped the item with no worker running now do so while one runs.
