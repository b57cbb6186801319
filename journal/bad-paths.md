# Bad paths for datagrams

## Problem

`slow-nodes` had waits of over 800 ms against a bound of 300, because `slow_net` shuffles the datagrams that it delays. The lab had been [changed to keep their order](round-trips.md), and the
scenario still gave 283 to 355 ms. Appends were also known to wait over a second when UDP lost a sixth of its packets, or was suddenly blocked. All that time the client has a connection that works.

## Reordering

The lab shuffles again. An append through the slow gateway takes 155 ms, so the bound leaves no room for a second round trip, and two appends of one shard must not swap places.

| Option | Verdict |
| --- | --- |
| A client that sees reordering turns to its connection | Too late: the first swap has cost over 308 ms by then |
| One packet in flight for each shard | It costs a round trip on a sound network too |
| The client marks the requests that depend on the last | Exact, but it changes the format |
| **The door holds a request behind a gap for up to 15 ms** | Chosen. A request that comes in its turn costs two comparisons |

Replies count a request only once it has left that wait, so a client no longer takes an overtaken one for lost. A probe that follows a silence does not wait, or every lost request would cost 15 ms more.
A full socket makes a gap in many paths at once, so at most 256 wait.

We then logged how each append of over 250 ms had been sent. The runs had the scenario's load on ten cores and tmpfs.

| Change, each on top of the last | Longest wait, ms |
| --- | --- |
| The door restores the order. Delayed datagrams are read under one lock, since two readers of a path would swap them again | 389, with all four faults |
| That lock is one for each path, where it had been one for the door. Each copy takes another slot. And below an overload, the time that a crowded door says it waited for the cluster makes no appends gather | 323 and 294, with only the slow gateway |
| A new batch that sets off a paced packet takes the waiting leases along. It had gone alone, and they had waited for another whole spacing | 266 and 278 |

The changes of the second row were not timed apart. What is left is 155 ms for the append, and about 80 of [pacing](pacing-clients.md), which cannot tell a longer way from a queue until it has seen 16 to 32 trips.

Five later runs had all four faults, for 7 s each. Their longest waits were 241, 249, 262, 273 and **488** ms, with steal under 0.6%. The one with 262 was on ext4. The one with 488 kept no log of its appends, so its cause is unknown.
Three more with only the slow gateway had 243 to 263. The scenario was not timed at its full length.

The calm path costs the same within the noise. A quarter of `harborline`, in turn, took the servers 36.0 and 36.8 µs an event before, and 38.5 and 33.2 after. The fleet took 15.1 and 14.9, and then 15.5 and 13.5.

## Loss and blocking

A model of one client with a sound door and connection showed far worse than was known. The figures are the longest wait beyond the usual, in ms, in the worst of 200 runs of 20 s. The client is in a crowd.

| Trouble | Round trip to the door, and of an append | Before | Now |
| --- | --- | --- | --- |
| Blocked | 2, 6 | 556 | 303 |
| | 2, 162 | 2,255 | 678 |
| | 80, 160 | 5,196 | 840 |
| A sixth is lost | 2, 6 | 20,961 | 302 |
| | 2, 162 | 8,799 | 631 |
| | 80, 160 | 26,989 | 1,026 |
| That, and a third is held for up to 3 s | 2, 6 | 12,917 | 309 |
| | 2, 162 | 93,434 | 844 |
| | 80, 160 | 95,146 | 2,013 |
| 3% is lost | 2, 6 | 1,584 | 236 |

**The client took its own trouble for an overload.** Losses made it pace, a paced client counted as overloaded, and an overloaded one forgives losses. One late answer made it patient enough to wait for a later one.
Our first try only shortened the rules for probes. That fixed blocking, and left waits of many seconds under loss.

A client now blames the path if one of its last three round trips met no queue, and the door answers promptly on the connection. A full door delays every answer, so it gets the old patience. A path that is blamed:

- is closed once two probes have gone unanswered while the connection was heard;
- hands its appends to the connection for a second, at a second failure within eight answers;
- teaches the client neither patience nor pacing.

We did not send the first loss again on the connection, which would cost doors more at 1% of loss. Nor does a new path pass a trial of probes first, since a try now costs one append about 125 ms.

On real processes, 4,000 workers had UDP blocked for 3 s, and later lost a sixth of it for 12 s. The longest wait fell from 4,794 ms to 378 and 977 in two runs. In the second, 11 of a million appends
took over 450 ms, and the slowest were those of a client that had begun to pace. A crowd's client whose answers queue still takes losses for a full door, and slows down.

Five smaller faults came to light, each with a test or a row of the model:

| Fault | Fix |
| --- | --- |
| A copy took the slot of the last. The answer to that passed for a very quick one, and from then on a far client took its distance for a queue | Each copy takes the next slot |
| Any reply counted as the answer to a probe, which shrank the round trip | Only one that covers the probe does |
| A client that changed its connection with appends on a blocked path never probed the new door. It waited until UDP came back, 3.5 s in the lab | A new connection begins the watch |
| An overloaded crowd kept a blocked path for twelve probes, which took 13 s with a delay of 300 ms | It gives up once the connection is heard well after any queue would have passed: 2.2 s |
| A fleet that lost UDP dialled all its standbys within a third of the spread, and the handshakes starved the machine | It takes the whole spread, unless its door is in doubt |

## A third reading of the protocol

Someone who had written none of it ran a client against a server and a gateway with TLS and keys, recorded its datagrams, and sent them to both again from another socket.

| Promise | Result |
| --- | --- |
| No replay | 127 requests got no answer and stored nothing, also after their openings had been replayed |
| No amplification | An opening of 1,200 bytes got 85, and a renewal of 99 got 65. The client itself got 0.11 bytes for each that it sent |
| No use of a revoked key | No path opened, no append was stored, and the lease ended. **But its renewals still went to the leader** to be refused. The door now drops them |
| An MTU of 1,280 | The largest datagram had 1,200 bytes, which leaves room for IPv6 |
| NAT rebinding | With a new port each second, 4,000 workers had a p99 of 13 to 14 ms, against 9 without |
| Giving way | 200 clients offered 2,800 datagrams a second to a link that passed 1,000, with a queue of 5 ms. From the next second on they sent 890 to 1,070, and appends were confirmed as quickly as they came. With a queue of 100 ms they sent 1,100 to 1,320, and none waited over 580 ms |

Whoever can copy a client's datagrams can replay a later opening at the door of its present path, which ends that path. The client takes that for blocking, and loses nothing.
