# A read waited for an end that a recovery had lost

## Found by

Reading the Go client for [the check of the promises](../checking-the-promises.md). The other three had the same code.

## How it showed

A read that does not follow stops where the stream ended at its first page. If a recovery then lost events that it had yet to reach, it rightly went on, but waited for the old end. On a stream with no writer it never returned.
With a writer it stopped at a number that could lie inside a batch.

## Fix

A client takes the end anew from the first page of each epoch, which the page's mark begins with.

Taking the lowest end so far would have been shorter. But a stale read must ignore the end of a server that is behind, and a stream that has grown again would still have been cut inside a batch.

## Test

The conformance rule `ARecoveryEndsLeasesAndTellsReaders` leaves a read half done during its recovery. It hung without the fix.
