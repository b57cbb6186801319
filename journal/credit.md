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

Credit does not bound the door's memory by itself. A client learns of it only with an answer, and may always send one batch. In `surge` lanes still reached 40 to 77 MB, and 1 to 3% of appends were refused.
So the refusals stay, as they must for other clients. Released clients ignore the new frame.
