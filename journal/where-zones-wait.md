# Where an append across zones waits

## Problem

After [the waits for round trips were gone](round-trips.md), four scenarios still missed a bound, and we had blamed a busy host. These are single runs at 72a1eb5d, with TLS,
on ext4, on a VM with 32 cores and nothing else on it. All kept every promise, and none lost a healthy lease.

| Scenario | Steal | Floor | Result, with the bound |
| --- | --- | --- | --- |
| `region-dies` | 0.4% | 121 ms, for two round trips and a sync | **It passes.** Healthy p50 130 ms (135), longest healthy wait 974 ms (2,000), takeover 12.1 s (13.5) |
| `three-zones` | 2.0% | 5.1 ms, likewise | p50 **12.1 ms** (8), p99 **20.6 ms** (20), 320 bytes between zones (330) |
| `thousand-nodes` | 0.1% | 11.25 s, for a session to end | Takeover **14.0 s** (13) |
| `zone-returns` | 0.1% | 8.2 s for the feed, which is the appends' own p99 | Longest healthy wait **1,245 ms** (1,000), feed lag **11.5 s** (5) |

So the host explained only the miss of `region-dies`.

## Three zones

A throwaway build had each process write the time of each step of a bundle to a mapped file. All share one clock, so a script could join the steps by the bundle's number and its log index.
The run had a quarter of the load on ten cores, with data in memory and 2.6% steal. These are means for the two gateways outside the leader's zone, in the calmest 4 s.

| Step | ms | Of which distance or disk |
| --- | --- | --- |
| Waiting for the lab machine's next pass, for the event and for its answer | 0.96 | |
| Waiting for the gateway's next read | 0.52 | |
| The bundle fills and is compressed | 0.38 | |
| To the leader | 1.45 | 1 |
| The leader [spaces its rounds](spacing-rounds.md) | 0.60 | |
| To the quicker follower | 1.56 | 1 |
| Waiting for that follower's previous sync | 0.41 | |
| Its write and sync | 1.22 | 1 |
| Back to the leader | 1.46 | 1 |
| Apply | 0.16 | |
| Back to the gateway | 1.60 | 1 |
| Sending the answers | 0.23 | |
| **In all** | **10.55** | **5** |

We had expected one or two limits that were tuned for a single zone to hold most of the rest. No step holds over a millisecond of it. The largest item is the half millisecond on top of each of four
trips, which includes TLS, waking threads and the lab's own timer. The p50 of all workers was 9.2 ms, since a third of them save a round trip.

The same run changed settings every 4 s. Its p50 with no change was 13.2 ms at the start and 9.2 at the end, so only the steps that a setting governs can be compared.

| Option | Gain by itself | Why it was left out |
| --- | --- | --- |
| The leader does not space its rounds | That wait falls from 0.60 to 0.07 ms, and the wait for the previous sync rises by 0.12 | It triples the rounds, from 870 to 2,700 a second |
| Bundles stay 500 µs apart, however many are unanswered | 0.1 ms | Too little for a second rule |
| Reads and rounds 400 µs apart, bundles 300, and the lab's passes 500 | 1.0 ms in those steps. The other steps rose by more, and the p50 was 9.7 ms | Five times the rounds, for no gain that we could see |
| A follower begins a sync before the previous one has ended | 0.4 ms at most. Not built | The log is built on one write at a time |
| A follower answers the gateways of its own zone | About 3 ms, by the table. Not built | See below |

**Only the last is large enough to bring 8 ms within reach.** With three voters, an entry of the leader's term is committed once the leader and one follower have synced it. If the leader announced its own sync, that
would arrive about when the follower's ends, and the follower could apply the entry and answer. The floor would be 3 ms. It needs a new message between servers, results on followers, which now skip them, and a way for a follower to
know which door sent an entry, since only the leader's link number is logged. With five voters, the followers would also have to tell each other. That is a change of protocol, and needs its own model.

## Takeover among a thousand machines

We suspected notices that were lost when clients changed doors, and traced each grant from the leader through the door to the worker. The runs had 300 machines and 12,000 workers on ten cores, with data in memory.

| Gateways | Longest healthy wait, s | Longest takeover, s |
| --- | --- | --- |
| Two, so that half of the fleet loses its door. Two runs, not traced | 10.0 and 12.5 | 15.8 and 14.4 |
| Four, as in the scenario | 2.0 | 11.8 |

In the traced run, sessions had ended 11.5 s after their fault, and the last grant reached its worker 0.3 s later. So the takeover itself is near its floor, but that run did not show the miss, and does not rule out lost notices.
In a slow run, a change of leader took the fleet from 3.5 to 8.3 of the ten cores, and so did the loss of a gateway. The lab's machines run at a low priority, and at full size their generator was up to 1.7 s late.
Our reading is that a grant then waits for its worker to get a core. Pausing the leader for 220 ms did not bring that rise in CPU back, so we do not know what the clients spend it on.

## The feed of `zone-returns`

`feed_lag_ms` counts from when an event was due, and no feed can have an event before it is stored. With an appends' p99 of 8.2 s, a bound of 5 s cannot hold while leases last 10 s.
But the feed is also slow by itself: counted from when events were stored, its p99 was 10.5 s.
