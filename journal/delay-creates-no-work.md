# Delay creates no work

## Problem

At 3835a9c a fleet with TLS that lost a gateway for 3 s never recovered, though the load had not changed. Clients dialled 18,600 times a second and completed no move,
and renewals and datagrams rose from 13,600 to 79,000 a second. Every back-off had a ceiling of a few seconds and was forgotten when its search ended. Late renewals queued at the leader without bound.

The small case has 16,000 workers and 20,000 events/s on 8 cores, of which five nodes share two. The VMs were slow and unlike each other, so compare only large differences.

## What was built, and what each step gained

| Step | 16,000 workers: events/s over 30 s | 18,500 workers |
| --- | --- | --- |
| 3835a9c | 3,170 and 4,090, with most events never confirmed | not run |
| One delay, one gate, [credit](credit.md), and only the latest renewal at the leader (7de492f) | 19,630, 19,952, 19,486, 18,349, and once 3,099 | 1,853 to 6,710 in nine runs, with most events never confirmed in eight |
| And the loops of a starved leader cut (1be16c2) | 19,502 and 19,721, with no suspension | 14,076 to 19,549 in four runs, with every event confirmed |

The parts of a step were not measured one by one.

- **One delay** (`holder/delay.go`) replaces strain, the probes' slowness and the last answer's queue. It jumps up with any slow answer or late timer, and only quick answers wear it down.
- **One gate** (`dial/gate.go`) replaces the hedge, the stay after a flight, the gap of an unhurried move and the rule against moving with a backlog.
- **The leader** holds renewals back while 256 KiB of them are unapplied, and then logs each session's latest (`lanes/renewals.go`). The superseded get its answer. An error would have made a
  released client take its door for stuck whenever a datagram overtook its connection.
- **A strained voter** rests seven times as long as each handshake took. Always resting would slow the failover of a fleet that has lost its gateways.

## The second collapse

With 18,500 workers nothing was confirmed for 6 to 10 s at a time. Profiles showed only handshakes again. Counters in every process showed the cause:

| Seen | Cause | Cut |
| --- | --- | --- |
| A gateway's link went down every 4 s, and entries waited 15 to 30 s at the leader | The door's probe waited behind 4 MiB of renewals. It took 3 s of that for silence, dialled again and resent them. The answers went to the old link | The server says so while it makes progress, and the door holds renewals beyond 128 KiB, where later ones supersede them |
| 15,000 datagrams a second | Quick answers to probes wore the delay down, though nothing else was answered | A probe can only raise it, and copies slow down as their renewal ages |
| 2,500 searches a second for a door that was not stuck | Each new door had a leader, and was stuck 4 s later | Leaving such a door doubles the delay |

The leader also spent as long decoding renewals to compare them as applying them, under the lock that apply needs. It now scans them.

## Failover

A prototype of the delay and the gate made failover two to three times slower. Four things undid that: a wait through an election is no sample, the first two gaps are both 0.5 s,
a prompt answer shortens the gap, and it fades in seconds. With 1,000 calm workers and a fault every 6 s, one run each:

| Paused for 3.5 s | Longest wait at 3835a9c, ms | Now |
| --- | --- | --- |
| The leader | 279 | 275 |
| One gateway of three | 766 | 642 |
| Two gateways of three | 1,164 | 1,037 |

The last row was 3,500 in three attempts. Letting a slow handshake lengthen the gap was wrong, since a door that was paused looks slow when it wakes. But the main cause was the move back
from a server, which tried both paused gateways in quick turn and shut the gate just before the next fault. A move by choice now gives each door 4 s.

Patience costs most where calm waits are long: on separate machines calm waits reach 0.9 s, which would explain the 4 s that it took to leave a gateway that was cut off. A swamped door's kernel still acknowledges packets
and a lost machine's does not, so the client asks TCP. `TCP_USER_TIMEOUT` would be simpler, but it also ends a connection whose door has only stopped reading.

## At full size

One run each, with TLS, on 32 cores or 16 of them. No run broke a promise or lost a healthy lease, and only one had an election without a fault.

| Scenario | Cores | Commit | Result |
| --- | --- | --- | --- |
| `doors-short` | 32 | 187d20a | Passed. One second at 92,000 events/s and one at 304,000 |
| `doors-short` | 16 | 6667254 | 466,000 of 500,000 a second, and four seconds under 350,000 after the fault |
| `surge` | 32 | 187d20a | 468,000 a second on average, and no second under 300,000 with a backlog. Recovery takes 40 s, against 20 |
| `surge` | 32 | 6667254 | 100,000 to 200,000 a second for 45 s, and one election. It was a fresh VM's first run, whose processors waited 113 s for their host, probably for memory |
| `surge` | 16 | 6667254 | 447,000 a second. Recovery takes 40 s |
| `thousand-nodes` | 32 | 187d20a | Six seconds under 170,000 of 200,000 after the gateway dies. **The longest takeover is 19.8 s, against 13.** At a fifth of the size on 6 cores it was 11.9 s, and we did not find the cause |
| `zone-returns` | 32 | 6667254 | Keeps up, with takeover in 11.7 s and six suspensions under 50 ms. A healthy shard waits 1.4 s, and the feed lags by 59 s |
| `paused-holders`, `rolling-deploy` | 32 | 187d20a | Passed, with takeovers of 11.3 and 0.5 s |

40,000 processes on [separate machines](fleet-on-separate-machines.md), at 485,000 events/s, in two runs:

| Fault | Result |
| --- | --- |
| 12 of 16 gateways lost for 35 s, and then all for 5 s | No lease lost, 3.8 dials for each worker, and calm waits 17 s after the gateways return |
| Six gateways and a server cut off | No lease lost. The longest wait is 4.2 and 4.8 s, against an aim of 2, leaving out the hot shard |
| The load stops | Within 2 s the servers are down to the 0.3 to 1 core that renewals cost, apart from one busier second |

Both runs also had handovers of a leader that was only busier than its peers.
In the second run one client took 15 s to find a door. We suspect a lost SYN, which made connecting look slow and so shut the gate for long. That now counts for 2 s at most, which we did not run again.
With `fleet work -send`, a shard's waits are recorded only once it has caught up, so they overstate the hot shard's.

Reader abuses on three servers of 2 cores, without TLS, cost no lease and at most 524 MiB. But they raised the appends' p99 more than the 2 times that we aim for:

| Load | Calm p99, ms | Under it |
| --- | --- | --- |
| 1,000 feeds that match nothing | 4.9 | 22 |
| 100 feeds that catch up | 9.4 | 42 |
| 2,000 stuck gRPC readers | 4.6 | 15 |
| 10,000 watchers | 4.8 | 7.4 |
| A flood of tiny events | 1.5 | 25, and 144 at first |

## Left

- **Released clients still collapse** in the small case, against the new nodes too: 1,019 and 4,256 events/s, with no lease lost. Their own handshakes fill their cores. The nodes held no election.
- Most handshakes in a storm are still wasted: 35,000 were begun for some 9,000 clients that needed one. A door serves them oldest first, by which time their clients are trying a second door.
- With 14,000 workers on 4 slow cores, offered 400,000 or a million events/s, 309 to 23,156 leases were lost until [credit reached the caller](credit.md#credit-must-reach-the-caller). 3835a9c lost 76,011 at 200,000, and 91,871 at a million.
  The workers' own processes had 1,000 to 2,000 runnable goroutines each. One run since, on another machine, lost none.

## The Go client's rules in full

An overloaded door looks like a failed one, and anything that a client did about it would load it further. So the slower things get, the less a client does.

- The times in [choosing-a-door](replaced/choosing-a-door.md#the-rules-in-full) grow by up to three times the slowest recent answer, which counts for 4 s at most. Extra renewals and datagrams are spaced likewise. On Linux, a door whose
  machine acknowledges no packets for 450 ms is left as soon as a request is overdue.
- If a door cannot be reached, the client tries the next address after 250 ms. Handshakes are at least 0.5 s apart, and while they are slow or unanswered the gap doubles, to 16 s.
  A TLS session is resumed even if the door has restarted.
- A session that is about to run out [shortens these times](bugs/client-outwaits-its-lease-at-a-hung-door.md), and has [each server tried in every half lease](bugs/long-outage-loses-default-leases.md).
- The door gives the client *credit*: how many bytes of appends it may have unanswered in each storage set. Beyond twice that, `Send` waits, so put all that is due in one batch. A slow or stopped set holds back only its own shards.
- The client also keeps [only about 1.5 s of appends in flight](bugs/renewals-wait-behind-own-appends-without-udp.md), and [almost stops copying renewals](bugs/lost-gateway-starts-an-overload-that-feeds-itself.md) when that does not help.
- When an answer takes 40 ms longer than the quickest one did, the client holds back new appends until those in flight are answered, unless they are 64 KiB or more. It then sends them together.
- An append that is merely slow is never sent twice on one connection. If the door refuses appends, that set's leases pause, for 8 ms at first and 512 ms at most.
