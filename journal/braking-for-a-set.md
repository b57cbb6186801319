# Slowing doors to the pace at which a set seals and merges

## The problem

Apply refuses a set's bundles once 24 windows are unsealed. An overloaded set ran at full speed until then. After that it stored bundles that were then refused, clients backed off
and sent them again, and the set confirmed well under what it could seal.

Doors already give [credit](credit.md) by what they have unanswered. So anything that slows a set's answers slows its clients, with no refusal. The question was where to slow them.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why or why not |
| --- | --- |
| A storage node delays its receipts | It needs no new message. But a bundle counts only for two windows, so the delay that many doors need makes bundles too old. Set 0 has no receipts |
| The leader holds heads back, at the measured pace of sealing | It knows the most. But the bundles age there just the same, and for set 0 it would hold their bytes |
| The leader gives each door a share of the measured pace | It needs an estimate of the pace and of each door's demand, and each estimate can be wrong |
| **Each door limits its rate by the set's backlog alone** | Chosen. A bundle waits before it has a name, and nothing is estimated |

## The curve

The layout that doors get at each cut and each seal now has the backlog. Up to 8 windows there is no limit, since a set at full speed has nearly that many at work.
From there one door's rate is 1 GiB/s, and it halves every two windows, to 32 MiB/s at 18. It then falls by a factor of 2.8 for each window, to 64 KiB/s at 24.

The backlog is the integral of what is sent less what is sealed, so it settles wherever the doors together send what the set seals. With an exponential curve, a window more or less
changes the rate by the same factor for any number of doors. The curve is gentle where most clusters settle, since each seal is a step of one window. A test runs 1 to 100 doors against a model of a set.

## Measured

Three servers and one set ran as real processes, scaled down 32 times: windows of 8 MiB, the curve to match, and a pause of 4 s in each sort. The pause fixes what the set seals at
about 27,000 events/s, whatever the machine does. Blocks offered 52,000 events/s for 110 s. There was one run of each.

| Once the backlog has built up | No brake | Brake |
| --- | --- | --- |
| Confirmed, on average | 18,000/s | 27,000/s |
| The worst and the best 5 s | 10,000 and 30,000/s | 25,000 and 29,000/s |
| Leases lost | 0 | 0 |

## Merging

At first only sealing slowed the doors. A set that sealed faster than it merged said so in the status and went on at full speed, so its runs piled up without bound.

Each node now reports how many runs of one level wait beyond 288, which is the 240 that may wait and three groups at work. The leader passes on the figure that a majority has reached,
so a node that lags alone sets nobody's pace. A door may then fill 4 windows a second, which is 1 GiB/s, and half as many for each 32 runs.
It counts windows and not bytes, because each window becomes a run, whatever its size.

| Option | Why or why not |
| --- | --- |
| A node holds back its sealing | It needs no new message. But 24 windows would then lie unsorted, which makes reads and restarts slow |
| The same curve as for sealing | A merge takes 16 runs away at once, and on the steep part that is a factor of 3 or more |
| **A gentler curve of its own, in the same throttle** | Chosen |

Even the gentle curve makes a sawtooth. These are from the model in `throttle_test.go`, with 1 to 30 doors that are offered twice what three nodes merge:

| What a node reports | The worst and the best 5 s, as a share of what the set merges |
| --- | --- |
| The count of runs | 0.66 and 1.53 |
| The count, less the part of a merge that the last interval suggests | 0.65 and 1.56, since the nodes' merges drift into step |
| The count, less the true progress of all nodes' merges | 0.93 and 1.06. But no node knows that, and a merged run counts at its peers only once they have copied it |
| **The count, with each fall spread out at the mean pace of merging** | 0.92 and 1.05. Rises count at once, so the loop gains no delay and does not overshoot |

The backlog levelled off at 120 to 220 runs. That is past the 80 at which the status says "behind with merging", so the operator learns why appends are slow.

Two cases must not slow appends:

- **Merging that cannot work.** With no room, after a failure, or behind a lost run, fewer appends would not help. The node then reports no backlog.
- **A backlog from before.** The first version went by the count alone. After an upgrade, a restore or a full disk, 700 waiting runs of the second level would have all but stopped appends for hours.
  So a node leaves out what it had when it could first merge, and gives a quarter of its merging to that. In the model, with 5,000 such runs, the doors always send at least 0.65 of what the set merges.
  The price is that a restart of most nodes lets the backlog grow by up to 200 runs more before it shrinks again.

In a story of the whole-node simulation, with nodes that merge two runs a second and a leader that loses power, a writer went from 17 appends a second to between 2 and 3, and the runs stayed under 310.
With the threshold lowered from 240 to 8, so that most seeds reach it, 71 of 72 runs of the search passed. The other was a flood that never got under the status's threshold, which was then only 24 runs.
It showed that a round which had merged all that it was given took that for being unable to merge, and so started the count afresh. With that fixed and the threshold at 60, it and three other heavy seeds passed twice each.

Three servers then ran as real processes, with windows of 96 KiB and a pause of 10 s in each merge, which fixes what they merge at about 4,600 events/s. The leader was killed once. There was one run of each.

| Version | Offered | Confirmed in each 5 s, once throttled |
| --- | --- | --- |
| The first | 4,000/s | 2,500 to 10,200/s. A round of merges took the count under the threshold for a moment, and the doors let all that waited rush through |
| The backlog ends only once the smooth figure does | 9,000/s | 3,400 to 5,000/s, but 12,700 and then 2,500 after the kill, since the new leader had no reports yet |
| **Doors keep the last figure until a new leader has asked every member** | 9,000/s | 2,900 at the worst, half a minute in. From 50 s on, 4,200 to 5,100/s, through the kill |

In the last run at most 360 runs waited, no lease was lost, and the history was clean. The early dip is to 64% of what the set merges, so it misses the 90% that the model keeps.
It is probably the first estimate of the pace, which rests on one or two merges.

## What is left

- Neither curve has been run at full size, or with a set that is short of CPU or disk bandwidth.
- A single node that cannot keep up with merging says so in the status, and slows nothing.
