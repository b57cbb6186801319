# The feed's position

## Problem

A position must work on any server, days later, however far that server has merged. Catching up must
reach 2 million events/s, and runs are sorted by stream, not by log index.

## Options

| Position | Why not |
| --- | --- |
| A log index, with events in log order | A merged run holds 75 million events. Putting them back in log order needs a sort, or a pass over the run for each page |
| A number for each stream | 2 million streams make it megabytes |
| A run's name and an offset | Gone at the next merge, and different on a server that has reclaimed |
| **A stretch of log indexes, and a (stream, number) in it** | Chosen. 50 bytes, and 67 with its selection |

The server that starts a stretch makes it the rest of one run, so each block is read once. Any other server
can go on: it merges the runs and windows that the stretch now lies in, and filters by each event's log index.
If the run was merged meanwhile, the wider run is scanned twice at worst: once for the rest of the stretch, and
once for what follows it. A consumer that keeps up has no stretch open, and reads the tail in log order.

With several storage sets, see [how a position stays short](consumer-groups.md#a-position-that-fits-in-a-cursor).

## Trimmed events

A feed that is behind must not skip silently, and reclaiming removes the evidence.

- A flag for each run cannot tell whether the lost events matched the prefix, or had been delivered already.
  "Consume, then trim what was consumed" would raise false alarms for ever.
- So a trimmed span stays in the index, with the log index of its last event. That says exactly whether a
  position had passed it. Runs that hold little else are merged beyond level 2, which joins each stream's marks, so
  they grow with the logarithm of history.
- An error from the server would leave the consumer no way on. The page lists what was missed instead, and
  the Go client or the HTTP service turns that into an error unless it is told to skip.
- A feed that starts at the oldest event passes old trims all the time. At first it was excused all trims until its first
  event, and after that the old ones until any stream was trimmed again. Both halves were wrong: see
  [What readers are told](truth-for-readers.md), which also covers binding a position to its selection, and the split into shares.
