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

## Left

**The confirmed rate still falls at the highest offer.** In a second run, lanes reached 128 MiB and doors refused more appends than clients were then sending, so those had been sent earlier. Each client
begins a surge with the calm credit of 4 MiB, and a door that is behind with its reading cuts it too late. Once that had drained, after some 18 s, the refusals ended. The next step is to tie calm credit to
the number of connections and to each one's use, and to measure what that costs a burst.

The refusals stay in any case, for other clients. Released Go clients ignore the new frame.
