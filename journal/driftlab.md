# driftlab: one kind of host for one machine and for many

## Decisions

**A run on one machine is a run across hosts with one host.** Each host starts its own processes, applies the faults that
fall on them, and writes a journal. The report is always made by merging journals. The other way, a controller with
agents, would have been a second code path and a channel of commands that a partition under test can cut.

**Hosts agree on targets without talking.** Machines and shards are drawn from the seed and the fault's number. "One that
no other fault is hitting" is judged by the schedule, not by what happened. The leader must be asked for, and that is a race:
one host kills the leader, the next looks a moment later, sees a successor, and kills that too. So hosts choose 300 ms
ahead, from what an observer last heard. The observer also means that no fault waits on a cluster that another has stalled.

**Faults are a set, not a sequence of do and undo.** Scenarios overlap them: `paused-holders` may pause one machine twice.
Each process keeps the faults in force, and its clock, network, disk and scheduling are worked out afresh from that set.

**The warm-up waits for an even pool,** not only for every shard to be held. Otherwise the pool's own rebalancing would count
in `tokens_changed`.

**`elections` counts terms that had a leader,** so a leader that is deposed and wins again counts. A term shorter than the
observer's 100 ms can be missed, but then its successor is counted.

**Servers' faults are all undone before the read-back,** even those without a `for`. The figures are fixed by then, and one
more server gets checked.

**A cluster that cannot be read back is a violation,** with its own status as the reason and its goroutines in the logs. At
first this was a plain error with no report, which told us nothing when it happened.

**The small scenarios** shorten the lease to 4 s, and the faults with it. The first small `service-stalls` had 40 workers and lost
all 2,000 leases in its partition, rightly: the grace for a silent fleet starts at 100 sessions. It now has 200, and loses
none. On two cores of a shared machine the package's tests took 2 minutes.

`stale_writes_refused` can be 0 in the small `paused-holders`. A worker that wakes finds the notice of its session's end
already in its socket, and may read it before it sends anything. We saw 0 and 3. The small `bad-clocks` had 1,722.

## What the runs found

All of these ran on a shared machine, at load averages from 50 to 800 on 32 cores, so the times say little about the product.

| Run | Outcome |
| --- | --- |
| `bad-clocks`, twice | Passed both times: 6.5 million events checked, no healthy lease lost, 46,000 and 55,000 stale writes refused |
| `bad-disks`, four times | Never a violation, an unconfirmed event or a lost lease. The longest wait, bounded at 8 s, was 19.6 s and 39.2 s, and then 3.6 s and 3.9 s |
| `mayhem`, five times | Never passed: see below |

The two misses of `bad-disks` came when other work had filled the machine: writes took 300 ms, and throughput had
collapsed or the load average was near 800. To tell that from a slow recovery we ran the power loss alone, at a quieter moment.
Of its 3.6 s, 2 s were the outage, 0.4 s the lab's own undoing, 0.7 s starting and electing, and the rest catching up.

**A true clock was taken for a frozen one.** Those runs' logs showed leaders handing over "because its clock stands still".
A batch of messages was stepped with one reading of the clock, so two timed messages in a batch looked like time standing still.
It needs a backlog, so it showed only under load. It is fixed in `consensus`.

**`mayhem`.** Its first two runs, before that fix, ended with five servers that elected nobody for two minutes after a power loss. We had
no goroutine dump then. The simulator later found that servers that think their clocks frozen breed census messages without
bound, which would explain it, but we did not confirm that. The three later runs all came back and checked clean. But
they had a share of ten starved cores (a server took up to 8 s to start), and ended with events unconfirmed after the 30 s drain.
Two things in them are not explained:

- One run lost 2,059 healthy leases, about one machine's share. Its record was not kept; such a run now keeps it.
- On starved cores the leader was deposed every second or two for half a minute, and almost nothing was confirmed. The limit on silence
  is a fixed 250 ms, and does not grow when it keeps proving wrong.

After stalls, servers also warned of workers whose clocks ran 15 to 22% fast, when the true drift was 0.1%.

## Checking a run that does not fit on the disk

Thirty minutes at 200,000 events/s is 360 million events, over 20 GB on each server. A retention rule would bound
that, but could delete what a server that was down had not yet shown. Following each feed at its head would check
only the tail in memory. So the read-back trails each server's feed by 30 s and trims what all have delivered: an
event is checked after sealing, merging and any rebuild, just before it goes.

Faults that end a node also end its leaks, so `soak.toml` has those only in its first half, and the report gives
each process's age beside its growth.

The first full merge comes after 16 GiB, so no short run would ever upload. Scenarios can make runs small. That is
no flag of the shipped binary, since servers that disagree on it cannot share history.
