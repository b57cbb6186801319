# Getting out of a full disk

## Problem

Three servers, each on a tmpfs of 1,536 MiB, took 2,000 MiB/s of 64 KiB events from 30 writers. Appends stopped with 52 MiB free, not
the reserve of 256. After every stream was trimmed, the disk stayed full for good. There were four causes.

| Cause | Change |
| --- | --- |
| Free space was measured every 100 ms, and an accepted append is written twice more | It is also measured after each 8 MiB. The leader's queues count twice, and unsealed events once |
| Writing a run again needed 64 MiB free, even if it kept nothing | The margin is 16 times the kept events, up to 64 MiB |
| The log held 779 MiB. It goes only at a snapshot, which needs the end of a run, which needs appends | The leader commits `FreeLog`, at which all servers end a run and take a snapshot |
| The log kept up to 1 GiB for absent servers, and 2 GiB of used segments | A full server keeps none of the first, and two segments |

| One run each, on a shared machine | Before | After |
| --- | --- | --- |
| Stored when appends stop | 724 MiB | 1,045 MiB |
| The log then | 779 MiB | 220 MiB |
| Free then | 52 MiB | 269 MiB |
| Free after trimming everything | 51 MiB | 1,252 MiB |

We did not measure each change alone. Trimming less than half of each run freed nothing either, so a sixteenth is now enough when the
disk is too full to merge. That can write 15 bytes to free one, which is why it is not the rule at other times.

## Choices

- **All servers take the snapshot,** since a log stays behind another member's snapshot. A backup's cut would not do: it needs an admin key.
- **The leader also frees the log after 5 s with no append.** It is not told that followers are full, but their doors then refuse appends.
  Telling it would need a new message. The price is one small run and one snapshot for each pause that follows at least 16 MiB.
- **The leader does not refuse what doors have sent.** It counts it. What is still inside the doors is not counted, and is bounded by their queues.

## When another program takes the reserve

Our first version still stuck with no byte free: the trims were logged, but not even an empty run could be written.
Giving up the log's last segments would have stopped renewals. A server now holds 32 MiB of ballast, and removes it at under 4 MiB free.
With that, the same test recovered from no free byte, both across a restart and by a retention rule, the latter in 2 s.
The ballast is made only below 4 GiB free, so that most servers never write it. A program that takes over 4 GiB within half a second gets ahead of it,
and one that goes on writing takes whatever is freed.

## What a node frees

- The leader has every server seal its newest events and take a snapshot, if that frees at least 16 MiB of log. It also does so
  after 5 s with no append, because it cannot see how full the other servers' disks are.
- A full server keeps no old log entries for servers that are away, and keeps only two used segments, unless it can regain its reserve without them. With less than 4 GiB free, the bundle log keeps no used segments.
- With less than 512 MiB free, a run is rewritten once a sixteenth of it is trimmed.
- With less than 4 GiB free, a server or storage node holds 32 MiB in `spare/ballast`. It gives that up if another program takes the
  rest of the disk, so that a trim can still free space.
