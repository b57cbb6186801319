# On separate machines

Separate VMs of 4 to 8 cores whose traffic goes through tunnels, with processors that vary by up to a factor of 2.
[The figures](figures-of-version-1.md#performance-on-separate-machines) have their own entry. No run broke a promise. These are the faults that one machine had hidden;
those about replication are in [leader-bytes](../replaced/leader-bytes.md).

## An overloaded gateway lost healthy leases

With 40,000 workers and 1.5 million events/s offered to one gateway, 723,400 shards were taken from healthy workers, and 850 with two gateways.
The losses came 11.4 s after the traffic began, while appends were still being confirmed.

A door had one entry of at most 1,024 renewals unanswered, and it queued behind up to 64 MiB of appends on the same link. A round trip of a second
thus renewed 1,024 sessions, where 13,000 were due. On loopback the link never backs up.

Now a full entry of renewals goes at once, and a door keeps at most 8 MiB of appends on the link. Eight overloaded runs then lost none. The first form
of the fix sent opens early too, and failed the test that a flood of them delays only itself.

## The leader never recovered from a stall

When commits stall under a live leader, clients move to other doors after 4 s and send their appends again, while the old doors still hold the first
copies. Each repeat was then compared with the stored bytes, which by then were in sealed runs. That made answers late, and clients sent late appends again.

To repeat it: 40,000 connections, 500,000 events/s, and `slow_disk` on the followers with a delay of 8 s, for 1 s.

| | After the 10 s stall | Unconfirmed at the end |
| --- | --- | --- |
| Every repeat compared | about 45,000/s, with 72% of the leader's CPU in `compareRepeats` | 12.6 million |
| Only those from HTTP and gRPC | up to 1.4 million/s | 0 |

The Go client binds a batch to its numbers for good, so its repeats cannot differ. Comparing only when the leader has time would have let a real conflict
pass.

A bundle with one HTTP append still has all its repeats compared. That had no bound of its own, in cores or in time, and a door that has three bundles unanswered
sends no more small ones. Its renewals, too, gather until bundles are answered. So a few repeats whose events could not be read stopped everyone at that door. Now a quarter of the cores compare, and a bundle
is answered within 100 ms: what is not compared by then is pushed back, never passed. A deadline alone would for ever refuse a repeat whose events are in slow object storage, so
the read goes on and leaves its verdict for the next try. The stall above has not been run again with a fleet that is mostly HTTP.

## The checker raced a backlog

When an overloaded run ended, doors still held appends. The read-back waited for 200 ms of quiet, a stalled connection gave it that, and it reported
streams that grew as violations. It now reads again if the count of events moved while it read. It can also read each server on its own host.

## The run with power cuts, first three times

| Seed | Code | Gateways | Longest gap | Longest takeover | Unconfirmed |
| --- | --- | --- | --- | --- | --- |
| 1 | before the fixes above | 12 | 181 ms | 13.0 s | 0 |
| 2 | with the first | 12 | 8,351 ms | 35.9 s | 635,201 |
| 2 | with both, and four connections | 10 | 69 ms | 20.7 s | 0 |

The last missed the bound of 15 s for a takeover. Ten gateways were too few: the p99 was 430 ms before any fault.

## Dealing was bound by the round trip

With 23 gateways the same faults gave a longest takeover of 14.7 s. A merge that printed every takeover over 12.5 s showed that the slowest all followed the loss of half
the fleet. Grants then ran flat at about 190,000 a second for 5 s. A step of dealing grants about 2,000 shards, and the next waited until it was applied, so that rate is one step
in 10 ms: a commit under load. On loopback a commit is too quick for this to show.

Now up to three steps are under way, 3 ms apart. Where commits take less than that, nothing changes. One run each, with the same seed and faults:

| Steps under way | Most grants in a second | Takeover: median | Longest | Healthy shards' p99 |
| --- | --- | --- | --- | --- |
| 1 | 214,000 | 11.3 s | 14.7 s | 153 ms |
| 3 | 359,000 | 10.8 s | 13.0 s | 255 ms |

This may also explain the 20.7 s, since that run's gateways and commits were slower, but it was not repeated with ten gateways. The earlier guess, late ends of sessions on
the host that was cut off, found no support here. One more run, before the change, passed with 12.2 s. Its faults came 15 s late by mistake, and its partition missed the leader.

## A restarted server caught up too slowly

`leader-dies` kills the leader for 8 s and cuts off the next one 9 s after the restart. If the first is still behind then, nothing commits until it has caught up.

The profiles showed nothing, as no thread was busy. Samples of the leader's goroutines had the sender waiting on its socket in 23 of 28, and `ss` showed round trips of 30 ms and
7% of bytes sent again on three of its four connections. Under load a leader got 58 to 100 MB/s through to one follower, where idle VMs carried 420. The log grew by 61 MB/s, so the follower gained about 30.
Meanwhile it had every new bundle from the doors, and forgot it after 2 to 4 s, before it got there.

| Way | Longest gap in each run |
| --- | --- |
| As it was | 2,030 ms; another run stalled for over 2 s, and left no report |
| Doors send no copies to a follower that is 2 s behind | 1,525 ms |
| Copies are kept for 10 s or more, but only 256 to 512 MiB | 682 ms |
| **Copies are kept while the follower catches up, 512 MiB to 1 GiB** | 137, 210, 1,453 and 7,900 ms |
| The same, with 16 connections for 4 | 206 ms |

The four runs of the way that was kept are the whole scenario, and most others a shorter form with the same gaps between faults. In the run with 1,453 ms a merge shared one gateway's VM.

- **Wrong guess: the follower's intake was full.** It stood at 155 MB/s, 61 of them copies. Without copies it stood at 99: the limit was the path from the leader. That change was taken back.
- **Kept:** both sides stop forgetting by age while appends hold only committed entries. The leader then sends just what was missed, 560 MB here, and the rest goes as digests.
  It abridges only within what a stash is sure to hold, since each missing copy costs a request and about 50 ms.
- **That did not cure it;** [slow-paths](slow-paths.md) has what did. It needs about 80 MB/s. In the worst run the path carried 58, so the follower was 9 s behind at the second fault. A new leader does not know which entries the doors
  had copied, and sent them all whole, at 73 MB/s.
- **Sixteen connections** carried 77 to 103 MB/s in one run. That seemed no clear gain for a change of protocol, but it was judged before the worst run. Idle, four connections got 71, 80, 81 and 205 MB/s, so the tunnel seems to have two lanes,
  and the luck of the hash may be why the rate varies between runs.

## What did not shorten the wait

500,000 events/s, three servers, one run of 10 s each, at `e481281`. Closer bundles take up to 0.9 ms off the median and add a third or more to the leader's packets. The p99 moves with single
slow seconds, and got no better. Nothing was changed. Six gateways gave 15 to 17 ms, on a later commit.

| Gateways | Congestion control | Bundles: spacing, most under way | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 0 | BBR | 750 µs, 3 | 10.8 | 22.0 |
| 0 | Cubic | 750 µs, 3 | 11.0 | 29.5 |
| 0 | BBR | 300 µs, 16 | 9.9 | 33.3 |
| 3 | BBR | 750 µs, 3 | 10.2 | 22.2 |
| 3 | Cubic | 500 µs, 12 | 9.6 | 26.2 |

Doing without gateways saves a hop only for the third of the clients that reach the leader's own door, and puts the clients' bytes through the servers' tunnels.

## The audit, with real power loss

Five servers with TLS, and the clients on a sixth machine. Two servers lost power, and later all five, twice, with partitions between. All 23 checks passed:
over 1.55 million events before the change to repeats, and over 0.99 million at `9e9fbc5`.

After the work on the tail and on redialling it ran again, at `aa71759`. [Runs of the audit](audit-runs.md) has the results of later commits. The other runs of that round passed too.
At `7f0325a` there were four on one machine (seeds 17211 to 17214, 5.4 million events), and one with a power cut of three servers (5.9 million).
One more with three servers (9.6 million) was repeated, because two of them had been left on `7f0325a`.

## Open

- While appends stalled for a follower that was behind, the leader's `/metrics` did not answer within 0.4 s.
- The leader warns of workers' clocks at rates of 0.65 to 1.25 when renewals are delayed by load. The true error was 0.1%.
