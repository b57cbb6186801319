# One lost datagram stopped all of a Go client's appends

## Found by

Seeds 109 (with `-round-trip 80ms`) and 1004 of the whole-node simulation, once each. A worker got no answer for 75 s in a healthy cluster.

Both had large appends, leases of 1 s and drained sets, so we suspected credit, screening and moved slots. That was wrong, and 24 more runs of seed 109 showed nothing.
The clue was in the goroutines: leases of several sessions waited, all for answers and none for room. One copy that stays in flight explains that, since a flow whose answers
queue sends nothing while it awaits one. Both seeds also exposed a tenth of the datagrams to loss, delay and repeats.

We then kept that trouble and the distance, took away the sets and the large appends, and ran three workers for 100 calm seconds. A client printed its state once a batch had waited for 12 s.

| Program | Runs | With a slot released too often | With a stuck client |
| --- | --- | --- | --- |
| 77ef9c61 | 200 | 35 | 25, all among those |
| The same, with this fix alone | 200 | 22 | 0 |
| 4e8a4518 | 200 | 31 | 0 |
| The same, with changing sets, deletions and large appends | 60 | 9 | 0 |

The two stories do not have the door's state, so only their symptoms tie them to this cause.

## Cause

One reply can make a client send an append again, confirm that append, and give its slot to the next, all before the packet leaves. The door counted one copy for the slot and released two.
The count wrapped around, and from then on the slot looked held just when it was empty. A client sends again only what the door does not hold, so the next
append that was lost in that slot waited for ever. Renewals were still answered, so the client never left that door.

## Fix

The count stops at zero. A [review](../reviewing-datagrams.md) had made that change by then, without knowing that the fault occurred. Each append that a door takes gets one answer, so the count can now only be too low, which costs another copy.

We did not add a timeout after which a client disbelieves the door. In an outage or an overload, every client would then send again what is only slow.

## Test

`TestASlotThatIsUsedTwiceInAMomentIsNotHeldForEver` in `door`.
