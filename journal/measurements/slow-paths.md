# Catching up, and the slow seconds on separate machines

This follows [separate-machines](separate-machines.md), on other VMs of the same kind. Their traffic goes through tunnels, their processors vary by up to a factor of 2,
and the network grew noisier during the work: a bare echo's p99 under the same load went from 10 to between 13 and 19 ms. Figures are single runs, mostly of a scratch build that logged
the start and length of each step, as in [tail-latency](tail-latency.md). [The figures](figures-of-version-1.md#performance-on-separate-machines) have their own entry.

## What limited catching up

A bare sender settled it in a minute. Between the slow pairs of VMs one connection carried 35 to 48 MB/s, and 4, 16 or 32 carried about 90 together. The shares showed two lanes of 47,
with each connection hashed to one: four had `24 20 24 23` or `14 17 15 45`. Four stripes taken in turn go at the pace of the slowest, so 47, 62 or 94 MB/s by luck.
The limit belongs to the pair, not the receiver: five senders got 78 to 94 each into one VM. Reading the log, syncing and applying were not the limit.

So the follower now asks both other servers. `leader-dies` with shared connections and six gateways, and the restarted server on a slow path from both:

| Way | MB/s while gathering | From the restart until it has the log |
| --- | --- | --- |
| As it was | 63 | not in 9 s; a gap of 8.0 s |
| Both servers; four stripes in turn; 128 MiB in flight | 116 | over 7 s |
| Eight stripes, each chunk to the first whose write returns; 32 MiB in flight | 120 | 6.3 s |
| The same with 128 MiB | 140 | 5.9 s, with one log write of 747 ms |
| The same, and the log takes 16 MiB at a time | 120 | 5.7 s |
| **Each chunk to the stripe with least unacknowledged; each server owes at most 4 MiB** | 160 | 4.4 s |
| The same with 3 MiB | 130 | 5.9 s |

- **Digests, not a second leader.** The leader sends such a follower only digests, and the follower asks anyone for the bodies. Raft sees the same messages as before, and no
  server's log need be trusted. It also ended the case of a new leader sending again what the follower had from the doors.
- **Wrong guess: a write blocks on a slow stripe.** With `TCP_NOTSENT_LOWAT` it still did not. BBR had 1 MB in flight on each, all waiting in the tunnel, which dropped up to 18% of a stripe's bytes.
  The kernel's count of unacknowledged bytes sees that queue.
- **A larger window alone** put 125 MB into one write when the follower reached its copies.
- **The price:** a server that is asked sends at most 4 MiB in a round trip, which is 50 MB/s over 80 ms. Catching up over such a distance was not measured.
- **Not done: a log with holes,** which would let the follower count at once. It changes what an acknowledgement means.

## Having the log is not enough

At `7f526e0` the full scenario passed with seeds 54, 11 and 53: gaps of 188, 145 and 155 ms, and longest waits of 463, 607 and 451 ms. The restarted server had the log after 4.5 to 5.2 s.
But it had applied it only after 6.9 to 9.6 s, and it won two of the three elections at 9 s. Giving way in an election does not help a server whose rival's log is staler.

A new leader with over 8 MiB of earlier terms to apply now hands over. With the second fault moved to 6 s after the restart, the restarted server won with 26 MiB to go and handed
over in 50 ms. The longest gap was 244 ms and the longest wait 707 ms.

## The slow seconds at 1.5 million events/s

| Cause | How we knew | Change |
| --- | --- | --- |
| **A tunnel slows for 0.2 s** | One door's bundles reached the leader 9 ms apart, and nothing else was slow. A bare stream does the same with no Driftproof running | None |
| **The leader's snapshot.** It gives way to applying, and so stays open for 1 to 3 s on a busy leader, while applying saves each shard that it first touches | With the slowest VM leading, the five largest episodes all overlapped one. One began every 2.4 s | They are 6 s apart (5f52d05) |
| **Untouched memory** | `pwrite` took 17% of the leader's CPU, and the node's lock was held for 60 to 110 ms around collections. With the page cache filled first, no such hold was in the largest episodes | None; the runs fill it |
| **One connection for the hot shard** needs about 45 MB/s | The workers' backlog grew to 8 s while no bundle took over 220 ms | None; the runs split that shard |

With the slowest VM leading, a third as many snapshots gave a p99 of 33 ms. Giving way an eighth as often kept them under 0.75 s, and gave 142 ms, partly from the tunnels.

- **Wrong guess: BBR's probe of the round trip,** which also lasts 200 ms. With Cubic on every VM the episodes stayed. The tunnels' own connections may do it.
- **Wrong guess: the collector.** With memory touched, its pauses were mostly under 1 ms, and at most 7.
- **Freeing 30 GB** stalled that VM's network for 0.5 s, every 2.6 s, for 23 s. It spoiled the first run of the bare stream.

Before those changes, three runs of 30 to 60 s had a p99 of 1.6, 2.9 and 8.3 s. The first had only six gateways, and one's link to the leader was full.

## Our share at 500,000 events/s

A door sent its three bundles 750 µs apart, and then waited out the rest of a 6 ms round trip.

| Bundles | In 12 s | Filling, p90 | Wait: p50, p99 | Echo: p50, p99 |
| --- | --- | --- | --- | --- |
| Three, 750 µs apart | 30,600 | 5.0 ms | 12.0, 21.4 ms | 6.9, 13.0 ms |
| **Three, evenly over the trip** (3245f74) | 30,400 | 2.8 ms | 10.5, 20.7 ms | 7.0, 13.5 ms |
| Six, evenly | 48,700 | 1.7 ms | 10.6, 19.5 ms | 7.2, 12.7 ms |
| Sixteen, 750 µs apart | 66,900 | 1.2 ms | 11.5, 27.8 ms | 7.9, 14.5 ms |

What more bundles save in filling, they lose at the leader. The p99 on these VMs is higher than the 15 to 17 ms of the earlier ones, also with the earlier door.
An idle echo at the end had a p50 of 8 ms and a p99 of 31, so it was no use as a floor.

## Open

- The tail lag and history reads of `harborline` miss their bounds. The earlier VMs had a p99 of 28 ms for reads, and these 1.9 s. Twenty readers that each need 21 ms cannot
  make 1,000 reads a second, but whether the network or a change slowed them was not measured. With the readers on a workers' VM, at `a30f70d`, it was 15.6 s, and 173 ms for appends.
- A busy leader's snapshots still slow its applying.
- Raft clones each proposal under the node's lock, after the replica has cloned it. The two are three quarters of the leader's garbage.
- A door whose links to the followers lag behind its link to the leader seems to hold up every door's commits. It was seen only with a full link.

## Two ways in which a new server never caught up

The audit's changes of membership found both, in about one run in four. Neither gave a wrong answer, but the cluster stayed one failure from stopping.

- **A lost request.** The leader is never excused from what it owes, since a hold that makes no progress is given up instead. But each of the leader's probes added a message, other servers supplied
  its bodies, and that counted as progress. Our first guess, a reply from an old term confusing Raft, took longer than logging the hold's state. Counting only the first message's progress also threw away
  slow catch-ups that were getting on, which a test showed. So the leader is now asked again when the first message has gained nothing for two to four seconds (a8d87d1).
- **Half a striped connection.** After that fix one run in eight still failed, with a server that had heard heartbeats and never an entry. By reading, a stripe from an abandoned dial that arrives late makes the receiver
  drop part of the new group, and the dialler watched only its first stripe. It now watches all. We did not catch this one in the act. Afterward, 29 runs of 29 passed.

Neither the simulation nor the consensus tests' world has holds or stripes, which is why 100,000 seeds had passed.
