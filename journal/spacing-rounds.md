# One round a millisecond

[One rule](one-rule-for-rounds.md) has since replaced the streaks and doubts.

## Problem

A round is one proposal of the leader, with its messages, syncs and applies. The leader began one for each bundle, so rounds ran as often as
the doors and the machine allowed: about 3,000 a second, at 25,000 events/s as at 250,000. A profile gave them 2 to 3 cores at either rate, which is 0.7 ms for each.
Most of that is waking threads on a virtual machine, and does not depend on what the round holds. CPU that was saved elsewhere went on more rounds.

The roofline for `harborline-shared` is about 6 µs an event. Of that, 1,000 rounds a second and their bytes are 1.7, the door 1.4, apply and the index 0.5,
sorting and checking 1.9, and readers 0.7.

## Options

| Option | Verdict |
| --- | --- |
| Doors space their bundles further apart | The rounds still grow with the number of doors, and renewals and commands have their own |
| One round at a time | The rate then follows the disk. A quick one saves nothing, and a far follower costs each append half a round trip more |
| A fixed period, by a timer | A caller who waits for each answer gets one append a millisecond, and each round wakes one more thread |
| **The first entry after a gap begins the round, while the load is steady** | Chosen |

Under load no timer fires, since an arrival ends each wait. A kernel timer is moved with each round, and ends the wait only if nothing has come for two gaps.

**Telling a steady load from callers who wait.** Both give rounds that follow each other closely. The difference shows only once a round is held:
callers who wait send nothing more. So the leader tries after 16 close rounds, and doubles that number each time that the timer has to end the wait at once.
A lone caller is thus held 5 times in its first 1,000 appends, and later once in 4,096.

**Commits.** While rounds are spaced, the next one carries the commit, so a round has four messages and not eight. Followers apply up to one gap later.
When the load pauses, a heartbeat brings the last commit.

**Sending.** Whichever goroutine ran the core now writes the messages, after it has let go of the lock, and only as far as the socket takes them at once.
The connection's own goroutine gets the rest, and all that must be read from the disk or is over 128 KiB.

**Barriers.** A follower's barrier took six messages and two round trips. With three voters, the leader and the asker are a majority, so the request now names
its term and is answered at once. A far follower also begins a barrier at each tick, where it used to wait for the one under way.

**Snapshots.** All followers wrote theirs at the same index and at full speed. Each server now begins only in its own turn of 500 ms of service time,
offers its core between pieces, and [paces](pacing-background-work.md) its writes. So does the leader's copy. We did not time this by itself.

## What each change gained

`harborline-shared` with TLS on ext4, on a 32-core VM that ran nothing else. Each row is one run of 9 s, with steal under 0.2%.

| | Servers, µs an event | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 038032ff | 30.2 | 3.65 | 13.8 |
| Sending without a change of goroutine, and paced background work | 28.5 | 3.85 | 11.5 |
| That, and spaced rounds | 27.0 | 4.06 | 9.8 |
| That, and [pushed pages](pushing-pages.md), without spacing | 21.2 | 3.57 | 9.7 |
| Spacing and pushes, with entries sent by the connections' goroutines | 18.6 | 3.95 | 9.4 |
| All, with 8 threads in a server | 18.1 | 3.81 | 8.7 |

Spacing gains less while readers poll, since their barriers make rounds of their own. On another VM, with all changes and runs of 11 s:

| | Servers, µs an event | p50 ms | p99 ms | Followers' lag, p99 ms |
| --- | --- | --- | --- | --- |
| 038032ff | 26.6 | 3.34 | 8.35 | 21.8 |
| Now, but with followers served every 3 ms | **16.2** | 3.86 | 9.12 | 21.7 |
| The same, while the host took 9% of the cores | 20.1 | 5.92 | 21.2 | 108 |
| 10 threads, and bundles 1 ms apart | 18.1 | 4.10 | 8.67 | 21.1 |
| 10 threads, `GOGC=300`, and followers served every 2 ms | 16.6 | 3.89 | 8.99 | 17.0 |

**The aims were half the CPU and a p99 that is 1.5 times lower, and both are missed.** The CPU is 0.61 of the release's on both machines. The p99 was 1.5 times lower on one
and no lower on the other, and the median pays half a gap. We did not find what holds the p99 near 7 ms even in the best seconds.

**A lone append** was timed on three cores with data in memory, through each door, back to back and 3 ms apart, with two clusters taking turns. Spacing and sending changed its
median by between -5% and +6%. But the whole program, with appends as datagrams and all else since 038032ff, was 20 to 110 µs slower than that release, on 300 to 600. We did not find which change costs that.

What is left is flat. In a profile on 16 shared cores, of 15.2 µs: sorting, checking and copying 4.2, the door 2.9, Raft and the log 2.3, readers 2.2, apply, renewals and the index 1.9,
Go's scheduler 1.2, and the collector 0.2.

## A light load

A load of under 10 MB/s pays for little but rounds, each of which costs 1 to 1.4 ms of CPU in all. So we tried its rounds 1.7 ms apart.

| Rule | Verdict |
| --- | --- |
| Any spaced load with few bytes | Four tests of `consensus` failed. We blamed their harness, which offers an entry each millisecond and drops one that is held. But they were right: such a load had never waited for a round, and now did |
| Only if entries also come more often than every 850 µs, and 64 rounds have passed with no pause | Those tests pass unchanged. With 6 to 10% steal it saved only 5% of the servers' CPU, probably since pauses kept ending it |
| **The same, but only a pause within the first three long gaps begins the count again** | The best of these. Such a pause shows callers who wait for their answers, and they are held in vain once in 64 rounds |

A lone caller never has a second entry to offer, so the rule never applies to it. 2,000 worker processes sent 27,500 events/s, for 10 s. Each row is one run, in turn, with 0.1% steal.

| µs of CPU for an event | Servers | Gateways | A worker | p99, ms |
| --- | --- | --- | --- | --- |
| 038032ff | 112 | 54 | 300 | 5.6 |
| With the rule | 59 | 52 | 291 | 8.3 |

The nodes use **1.49 times less,** where the aim was 1.5. [Without the rule](steady-state.md#a-process-for-each-worker), on another VM, the servers took 80 µs and the p99 was 6 ms.
So it saves a quarter of their CPU, and **costs about 2 ms at p99.**

**We took it out, and b5fb7547 has it.** The wait is the number that matters most, and every small cluster would have waited longer than under 0.4.0, to save 0.6 of a core on three servers that have cores to spare.
The aim for this fleet's CPU therefore stays missed.

## What failed

- **Bundles 1 ms apart at the doors,** and not 500 µs, saved nothing that three runs could show.
- **A larger heap** gained neither CPU nor p99.
- **Ten threads in a server** changed nothing here. In one pair of runs of `harborline`, whose cores are nearly full, the p99 fell from 45 to 33 ms and the followers' lag from 64 to 34.
  It is not the default, since readers would get 5 cores of 32, and [twelve threads slowed `triple`](measurements/tail-latency.md). Set `GOMAXPROCS` where servers share a machine.
- **Checking a renewal's fields in its coded form** took 0.34 µs and not 1.0. That is 1% of the servers' CPU for a second way to decide what a version knows, so it was left out.
- The first version held rounds on a clock that had stopped, until a follower's nudge lent it time. `TestFailoverGaps` found a gap of 139 ms. The spacing now ends
  when the clock gives the same reading twice.
