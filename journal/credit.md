# Credit

## Problem

A door could only refuse appends, which clients then sent again: 107,000 a second in one overload, with 217 MB queued. And all of a client's sets shared one window. A stopped set's
appends were [parked](stopped-sets-and-clients.md), but a set that was only slow filled the window for all. The client also assumed that a door answers in order, which holds only within a set, so
it resent a slow set's appends whenever another set answered.

## Decision

The door tells each connection how many bytes it may have unanswered in each set, in the packet that carries its acks. Clients then go at the pace at which that set answers, whatever slows it.
The Go client keeps a *flow* for each set, with its own memory, credit and pauses. That replaces parking and its epochs.

| Question | Options | Chosen |
| --- | --- | --- |
| How much | An even share of a budget, and up to four times what a connection uses. That costs a burst extra round trips even in the calm. Or half of what is free, and at least an even share | The second. In the calm it exceeds the client's window, so it is sent once and never binds |
| How fast it rises | At once: every client that is answered takes the same free room. Or doubling with each answer | Doubling |
| How the client knows a shard's set | From answers, which is too late to bound its memory. From the whole placement, which can have 16,000 extents. From the slot in the grant and 256 bytes in the Welcome | The last |

These were reasoned, not compared. We had rejected a window for each set because three clients would have to follow the placement. Python and TypeScript still park, and meet only refusals.

## Figures

The budget was first 16 MiB for each door and set. In `doors-short` with TLS, where answers took 0.4 s even before the fault, a crowd needs about 13 MB of that, and the longest wait was 16 s.
We inferred that the hot shard had too little credit, and doubled the budget to the level at which refusals begin.

With that and the change below, the longest wait was 4.9 s, and the scenario passed.

### Credit must reach the caller

4,000 workers on 4 cores of a busy machine, with TLS. The load steps up from 20,000 events/s. The rates are averages over 20 s, of one run each.

| Offered | Credit only with answers, and only for sending | Cut at once, and for taking appends too (187d20a) |
| --- | --- | --- |
| 200,000 | 179,000, on a VM | 179,000, which is all |
| 400,000 | 84,000 | 320,000 |
| 1,000,000 | not run | 99,000 |

A client learned of lower credit only with an answer, which by then was 8 s behind, so lanes filled to 128 MiB and a fifth of the answers were refusals. Meanwhile it had bound 3.5 MiB of backlog to batches of one event,
which can never be merged. The door now cuts credit as appends arrive, and the client takes no more than twice its credit, so the caller makes larger batches. The two were not measured apart.

### Credit follows use

The confirmed rate still fell at the highest offer. Each client began a surge with the calm credit of 4 MiB, and a door that was behind with its reading cut it too late, so lanes reached 128 MiB.
A connection now gets its share of 64 MiB among all of the door's connections, or up to four times what it has unanswered if that is more. With 16 connections or fewer nothing changes.

14,000 workers and five nodes shared 4 cores, with TLS, on a VM that ran four such loads at once. The two builds ran in turn, three times each.

| Offered | Thousand events/s before | After | Leases lost before | After |
| --- | --- | --- | --- | --- |
| 200,000 | 173, 167, 170 | 161, 145, 168 | 0, 0, 0 | 0, 0, 0 |
| 400,000 | 258, 110, 184 | 244, 194, 251 | 0, 1,905, 743 | 0, 0, 0 |
| 1,000,000 | 120, and two runs that did not end in 110 s | 281, 132, and one that did not end | 12,368 | 1,983, 0 |

We kept it for the leases, though it may cost some 5% at the lowest offer.

It also costs the hot shard in the calm. In `harborline` at 200,000 events/s, in three pairs of 6 s, all appends had a p99 of 25, 51 and 27 ms before, and 26, 66 and 26 after.
The hot shard's went from 24, 64 and 29 to 27, 184 and 48. A later run of `thousand-nodes` on separate machines had waits of seconds before any fault. We have not ruled this change out as their cause.
The measure of use was wrong, and [has been replaced](forty-thousand-connections.md#what-each-change-gained).

## Left

At a million events a second on those 4 cores the rate can still fall, and one run lost leases. The workers are starved of CPU there too.

The refusals stay in any case, for other clients. Released Go clients ignore the new frame.
