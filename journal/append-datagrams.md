# Appends as datagrams

## Problem

`harborline` had a p99 of 311 to 391 ms, against a goal of 10, because its cores were full ([measuring](measuring.md)). Nearly every event is a packet each
way, and at the knee a gateway spent 38 µs on one. A prototype had shown the kernel's floor: about 9 µs for an event over TCP, with its third packet, and 4 µs over UDP. It had also
ruled out quic-go, at four times the cost of TLS, and io_uring, which saved nothing. A lost gateway cost its workers 4.5 s, mostly in handshakes.

A first trial had put datagrams under the connection's rules for resending. With 0.1% of loss its p99 was 11 s, and a fixed time for resending fed every overload.

## The design

A client opens a **path** to a door with one exchange, and sends its small appends on it. `net/datagram` has the formats, and `client/holder/path*.go` the rules.

| Question | Chosen | Other options |
| --- | --- | --- |
| How does a door get the key? | One exchange, sealed with the pass that renewals already had. The door answers with a handle and random bytes | **A ticket in every datagram** needs no exchange. But another door, or the same after a restart, would take a recorded datagram again. An append would also be the first to find that UDP is blocked, and each would carry 76 more bytes |
| Is old traffic safe from a stolen disk? | Yes: the exchange includes X25519 | Servers keep the passes' secrets on disk, so without it, events would be less safe than over TLS. It costs a door about 50 µs for each client, against 400 to 650 for a TLS handshake |
| When is an append sent again? | Only when a reply shows that the door has had a later packet and does not hold it. After 40 ms of silence the client asks for such a reply | **After a timeout** is simpler, but in an election every worker would send everything again |
| How does a reply say that? | One bit for each of the client's 31 window slots, whose number stands in the append's tag | **Ranges of packet numbers** say what arrived, but not that its answer was lost. **The lowest packet still held** lets one stopped storage set hide every loss in the others |
| Which way does it go again? | As a datagram, with the window halved | **On the connection** would double a door's cost for a packet just when its socket overflows |
| What about congestion? | At most 8 KiB are unanswered, which is less than TCP's first window. Above a few per cent of loss the path is closed, for 2 s and then ever longer | A full congestion control for busy clients. They have TCP's, and their packets are large, so datagrams would save them nothing |
| What keeps a shard's order when a large append follows small ones? | The shard's unanswered appends go again on the connection, ahead of it, and the client stays there for a second | **Waiting** for the small ones costs a round trip. **Doing nothing** costs a refusal and a pause of 8 ms |
| How many appends in a datagram? | All that come together | **One** is simpler, but in an overload, pacing would then save no packets |

A door follows a client to a new address on the newest authenticated request, which covers NAT. It never sends a path more bytes than it got from it, so requests are padded to the size of their answers.
The opening is padded to the largest size, so a path that opens carries everything. A door checks the API key against the revoked ones at each datagram.

Linux long granted a socket only 208 KiB, which a door at this load fills in 3 ms. A door therefore opens up to 48 sockets on its port, until their buffers add up to 16 MiB.

**Changing doors.** When the connection ends, or three probes go unanswered, the client opens a path at the next door and carries on. It dials at leisure, unless it has a large append or a request.

## What went wrong on the way

- The first rule for opening a path took "not at the connection's door" for "at another door". After a door was killed, the path to it counted as the other door's, and the client waited for three probes.
- An answer on the path counted as proof that the connection had passed on all that was sent before. A large append on a slow link would have been sent again for that, and a stalled connection would have been hidden.
- The simulation lost a sixth of all datagrams, and held a third for up to 3 s. That suits renewals, which have the connection too. Two stories that count on a calm network failed once appends met it. The
  appends' datagrams now have a share of such trouble that each seed sets, from none to all. That failure also showed that a path with 30% of loss was kept too long: it closed only after three losses in a row.
  Sparing the stories that trouble [hid more](bugs/bad-udp-holds-appends-for-seconds.md), so they have it again.

## Figures

`harborline` with TLS, 12 timed seconds, on 32 cores of an AMD EPYC. Each pair ran in turn, three times, with every answer checked.

| | Steal | p50 ms | p99 ms | Gateways, µs an event | Fleet | Packets |
| --- | --- | --- | --- | --- | --- | --- |
| The new queue, over TLS | 0 to 0.4% | 58 to 69 | 349, 380, 407 | 16.8 to 17.2 | 20.7 to 21.0 | 1.4 |
| With datagrams, and the lab's shared socket | 0 to 0.1% | 8.8 to 10.1 | 68, 72, 81 | 13.4 to 13.6 | 18.4 to 18.8 | 1.7 |

The second row includes the lab's gain: a machine sends all of its workers' datagrams through one socket, each from an address of its own. The one full run with `own_sockets` had 15% steal: it kept every promise, and its fleet took 19.9 µs. So the two gains are not yet apart.

Later runs also had [spaced rounds](spacing-rounds.md) and the other changes to the servers.

| | Steal | p50 ms | p99 ms | Gateways, µs an event | Fleet |
| --- | --- | --- | --- | --- | --- |
| Before the small steps below | 2.4, 0.5, 0.1% | 28, 13, 9.2 | 139, 234, 106 | 13.0 to 13.8 | 18.7 to 19.5 |
| With them | 1.8, 0.2, 0% | 12, 8.1, 7.4 | 178, 70, 76 | 13.1 to 13.4 | 17.6 to 18.0 |
| With cheaper sorts too, and [no shard moving](dealing-by-load.md); 20 s | 0.1, 0.1, 0% | | 51, 32, 31 | | |
| The same code and later fixes, on a busy host; 15 s | 4, 10, 14% | 17, 28, 37 | 231, 439, 928 | 12.4 to 13.0 | 18.1 to 18.6 |
| 038032ff under its own lab, in turn with that | about 16, 2, 7% | 412, 123, 183 | 1,335, 539, 717 | | |

So the goal of 10 ms is missed three times over on a quiet host. The cores are still at the knee, with 24 to 25 of 32 busy, and a host that takes a tenth of them takes away nearly all of the gain at p99.

**The small steps,** from profiles, in µs an event:

| Step | Gateway | Fleet |
| --- | --- | --- |
| Datagrams that may not be split need no IP id | 0.26 | 0.28 |
| A busy port leaves the epoll set, which was told of every datagram in and out | 0.34 | 0.36 |
| Fetching a path's and a client's memory ahead. We had expected 3 µs, but the fetches themselves stall | about 0.3 | under 1 |

Of a gateway's 12.5 µs, the kernel's UDP takes 4.3, which is the floor. Renewals and the few busy clients, all over TLS, take about 3, and packing 1. Sending three renewals of four on the path should save about 1.5 µs in all, and was not built.

## What holds the tail

| Guess | Trial | Result |
| --- | --- | --- |
| The collector of the lab's machines | Put off until 1 GiB of garbage | The generator's p99 fell from 57 to 35 ms, with the small steps. Kept, as the lab's gain |
| The disk, or the lab's record on it | Everything on tmpfs | A p99 of 29 and 37 ms, against 250 and 357 in the same call. But those two were the VM's first runs, and no thread of the fleet was seen waiting for the disk |
| Too few cores | 24,000 workers, on 18 cores | Still 25 ms. Threads waited for a core 0.3 to 0.5 times as long as they ran, and 0.5 to 0.8 times at full size |
| The kernel's scheduler | Six threads in a server, short slices for the nodes, `SCHED_BATCH` for the fleet, and separate cores, each from outside | Five runs had 5 to 17% steal and show nothing. The one with all four had 0.2%, and a p99 of 21 ms and a longest wait of 57 |

**Every 5 s, all of the lab's machines stand still together for about 20 ms,** at any load, on tmpfs too, and on cores of their own. An idle VM of the same kind does not. That is 0.4% of the time before any backlog,
so it may decide the p99 by itself. It turned out to be [the lab's false clock](ten-milliseconds.md).

## Failures

With 10,000 workers, one run with 0.1% of loss each way had a p99 of 36 ms and a longest wait of 177. One with 1% had 82 and 520. The host took 23 and 33% of their time.

No run of `doors-fail` with datagrams had a quiet host. With 17 and 30% steal its longest wait was 9.4 and 16 s, and nothing was lost. With UDP blocked and under 0.4% steal, it was 6.7, 8.1 and 9.5 s, before a fix to standbys.

In `doors-short` one gateway carried 500,000 events/s, and had worked off the loss of the other three within 7 s. But in two runs that were short of CPU, the cluster confirmed only about 400,000 a second while the gateways used under two cores,
and the hot shard fell 43 and 54 s behind. We suspect that sorting, which now gives way to other work, then brakes the doors. [It does not](losing-a-door.md#the-hot-shard-that-fell-behind).
