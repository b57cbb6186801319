# A producer that stopped among its repeats was never told

## Found by

A review of the running checksum.

## How it showed

Under an id that had published `a b c d`, a process published `a X` and closed. Every call succeeded, and `X` was not stored.

## Cause

The inbox compares repeats only when a sender reaches the latest stored event, but confirmed each at once. A sender that began after 1 never had
them compared: `publish --producer --from 20` left out 20 new lines, and exited with 0.

## Fix

Release 0.6.0 narrowed it. It kept a checksum for each of a named producer's first 16 events, which is as many as fit in a publish's head, and a close failed among the repeats.
Now [no repeat is confirmed before it is compared](../uncompared-repeats.md).

## Cost

The state has up to 60 bytes of checksums for each named producer, and 16 more for every producer's last publish. A program must resume, or replay from 1 without waiting.

## Test

`ACloseReportsRepeatsThatWereNotCompared` in clients/conformance, for all four clients. `TestADoorConfirmsOnlyRepeatsThatItHasCompared` and
`TestPublishCountsOnlyLinesThatAreStoredOrCompared` in `internal/testing/operations`. All three failed without the fix.
`TestNoRepeatIsConfirmedUnlessItIsTheSame` in `internal/inbox` tries 20,000 random senders.
