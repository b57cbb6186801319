# A group's feed kept a core busy forever after its share lost its lease

## Found by

The whole-node simulation, with seed 91000020.

## How it showed

Virtual time stood still just after a group was moved to the start. One feed request looped in `feedPage.advance`, and kept its turn for reading.

## Cause

A request that finds no event tries again, and hands on whether its page was pinned, which makes a page end before an event
that its position does not fix. Only a share with a lease decided that anew. If the lease ended between two attempts, the page
stayed pinned but had no limit, and a page without a limit does not record the stretch that it is in. It was cut before its first
event at an empty place, which means "take this bundle again", and it did so forever. The cause was found by reading the stack and the code.

## Fix

A page of a share without a lease is never pinned (`setLimit` in `query/feedpage.go`).

## Cost

None.

## Test

`TestAPageTakesItsFirstEventAfterItsShareLostItsLease` in `authority/query`.
