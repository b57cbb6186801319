# Live readers first

## The problem

In `harborline-archive` a group fell 34 to 74 s behind. With a retention of an hour it kept up. A short retention brings two things: deleting, and the lab's read-back, which follows each server at a quarter of the age limit in five shares.

**It was the read-back, and the product let it win.** At full size the lag begins to grow when the read-back starts, and had reached 22 to 33 s before the first event was old enough to delete.
In a run at a third of the size, which deleted for its last 25 s of 80, feeds took 34% of the servers' CPU and the sweeps under 1%. Its six cores were full, and the lag did rise from 1 to 7 s in those 25 s. No later run showed such a step.

Turns were shared evenly among flows. A group is one flow however many shares it has, so that it cannot crowd out short reads. But each of the read-back's shares is a flow too. So the group got a sixth of a server's four slots, and needs over one.
Any five readers of history would do the same to a customer's group.

We first suspected the state's lock, since after the first trim a page looks up each stream's bounds under it. That is 1% of the CPU.

## Options

| Option | Why or why not |
| --- | --- |
| A flow for each share of a group that keeps up | Twenty readers of history win again, and short reads wait behind 1,024 shares |
| Count a history flow's time as many times over as there are such flows | A flow that has no turn is forgotten with its debt, so it does nothing against readers that ask for one page at a time |
| Live readers always go first | Feeds that fill the slots would stop every reader that is behind, for good |
| **Share the slots among three classes, and then among each one's flows** | Chosen. Queries and live feeds count alike, and history gets a quarter beside either. A class that is alone gets everything |

A feed is live while it is under 15 s behind, which outlasts the takeover of a share. A read with over 65,536 events to go counts as history. A storage node sorts the pages that servers ask it for in the same way.

Two smaller changes came with it. A page's compression now gives way between its pieces, and a page of history offers its core to other threads, as a merge does.

**Groups that are far behind later got a fourth class,** which counts like history. As one flow among five busy readers of history, such a group got 10 of 60 turns on virtual time. That is two thirds of a slot of four, where it needs over one.
It now gets half. Those readers lose two fifths of their time meanwhile, and a live feed beside both classes has three fifths of the slots where it had three quarters. This was not timed on real processes.

## What each gains

The scenario at 90,000 events/s on six cores, with one slot for each server, five shares of read-back at an age of 25 s, and data in memory. One run each.

| | The group's lag, p50 and p99 in ms | The appends' p99 |
| --- | --- | --- |
| Before | 1,421 and 15,565 | 116 |
| Classes, and [fetching ahead](catching-up-from-the-archive.md) | 69 and 215 | 99 |
| And both smaller changes | 53 and 142 | 70 |

Beside a group that catches up in `bench/catchup`, on the same cores and with one slot, twice each:

| | Short reads, p99 in ms | Appends, p99 | The group, events/s |
| --- | --- | --- | --- |
| Classes | 28.8, 28.8 | 12.3, 18.1 | 722,000, 748,000 |
| And giving way between pieces | 22.1, 24.6 | 11.7, 12.1 | 612,000, 795,000 |
| And offering the core | 21.0, 20.1 | 9.8, 10.0 | 674,000, 736,000 |

## At full size

`harborline-archive` with TLS for 85 s and a retention of 76 s, on one machine of 32 cores and one disk. The two commits differ only in these changes and those for catching up. They took turns, with the seeds 41 to 43, and every promise was kept.

| | Before | After |
| --- | --- | --- |
| Steal, % | 0.8, 0.06, 0.04 | 0.2, 0.02, **10.7** |
| The group's lag at p50, s | 14.0, 3.1, 6.0 | 0.16, 0.11, 0.49 |
| At p99 | 44.3, 28.1, 31.3 | 1.93, 0.40, 17.3 |
| The appends' p99, ms | 273, 158, 169 | 214, 179, 991 |

**The group now keeps up unless the host takes the cores, but misses its bound of 250 ms, and the appends gained nothing.**

## What stands in the way

- **The machine is full.** The nodes take 15.7 of its 32 hardware threads and the fleet 8.7, before the group's consumers and the lab, which checks 1.5 million events a second.
  The appends' p99 rises from 13 ms to about 100 between the tenth and the twentieth second, when merges and the read-back both begin. These runs cannot tell the two apart. The lag counts from when an event was due, so it includes that wait.
- **Readers may still take half of a server's cores** when the servers share theirs with everything else. Slowing history further there would let retention overtake it.
- **Groups that are over 15 s behind share one class.** One that has fallen behind may not get back beside several that replay history. A storage node outside the servers does not know groups from other readers.
- Short reads of archived events count as queries, so thousands of those compete with short reads of recent ones.
