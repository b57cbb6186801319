# A slow door's bundles

## The problem

A bundle counted only in the window that it was named for, or in the next. That rule lets a node drop bytes that have no verdict.
A door that found its bundle too old gave it a new name, which voided its receipts, and sent it again.

- **It starved.** With 250 ms of delay at one gateway, one append of 200 KiB took 1.5 s on a quiet cluster. While other doors filled about two windows a second,
  it got no answer in 30 s: each try was too old before it arrived. The simulation had shown the same as seed 12302184.
- **It outlived an erasure.** The client could meanwhile store the event through another door, and an operator trim and erase it. The new name passed the floor
  that keeps old bundles out, so the event was on disk again.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why or why not |
| --- | --- |
| Rename without sending the bytes again | The new name still needs a round trip to the nodes and one to the leader, so it only moves the limit. It keeps the fault in erasure |
| The door names a window to come | An erasure would have to outwait the furthest name that any door might have used, with a run for each empty window |
| Put a late bundle in the Raft log | It always ends, but it puts any set's bytes on the voters |
| Accept every name for a fixed time, such as 10 s | Every cluster pays: 10 s more of bundle log on each node, about 1 GB before compression at 500,000 events/s |
| **Give windows slack once a bundle has come late** | Chosen. It costs nothing until a door is slow |

## How it works

A door never renames. It submits a bundle that is too old as it is, the leader answers that it is busy, and the client sends again whatever it still needs.
That alone cures the erasure, and not the starving. An append that is not yet in a bundle [is screened](bugs/paused-door-writes-erased-bytes-again.md).

Apply notes the age of that bundle. For the next 30 s, windows accept names up to twice as old, with a limit of 24 full windows. The oldest accepted name never falls,
since nodes may have dropped what an earlier window refused. So slack grows by one at each cut, and the first late bundle is always refused. Each cut carries the slack of
the next window, and a node keeps its bundle log that much longer. A cut of a window that is not full gives no slack, so an idle or full disk gets its space back as before. Nor does an erasure's second cut.

The same append now takes 3.1 s, which is two tries, under 496 MB/s at the other doors. That is one run, on a busy machine.

## What is left

- A door that is more than 24 windows late is still refused each time, but [its clients leave it](bugs/very-late-door-has-every-bundle-refused.md).
- The Spin model of storage sets has no slack.
