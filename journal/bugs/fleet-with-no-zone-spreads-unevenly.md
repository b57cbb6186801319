# A fleet that named no zone spread unevenly

## Found by

[A run on separate machines](../fleet-on-separate-machines.md).

## How it showed

The busiest gateway had 6,000 to 8,300 Go clients, where 2,500 is even.

## Cause

A client timed each door once, and for good avoided those that took over twice the best. While a fleet starts, most of those round trips meet a queue, and the gateway that happens to be quick is so for many clients.

## Fix

A door that the client would prefer but for its distance is timed up to six more times, with a bare TCP connection. The first wait is 4 to 8 s, and each is twice the last. The shortest trip counts, and the client moves at the pace that its door names.
A higher threshold would have been simpler, but clients would no longer keep to their own site when the others are 3 ms away.

The start itself is as uneven as before. The fix has not been run on separate machines. Java and TypeScript already take the least of several timings, but all at the start, and Python takes one. None of the three times a door again later.

## Cost

A door that really is far gets up to six connections with no handshake from each client that would prefer it.

## Test

`TestAFleetWithNoZoneSpreadsEvenlyThoughItsFirstRoundTripsMetQueues` in `driver` had all 800 clients at one of four gateways, and now allows 1.3 times the mean. `TestADoorThatIsReallyFarIsTimedOnlyAFewTimes` bounds the cost.
