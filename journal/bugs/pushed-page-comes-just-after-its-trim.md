# A pushed page comes just after its trim

## Found by

A review of [the first fix](readers-of-all-four-clients-get-events-after-their-trim.md).

## How it showed

A reader trimmed its stream, went on at once, and got the next page.

## Cause

It checks for a trim only after 10 to 40 ms of its own work. A trim takes less than that.

## Fix

One was tried and undone, so this stays a known issue. In 3af80761, all four clients described the stream before each pushed page, and polled once they had caught up. The trial then passed.
But `TestReadersAtADistanceGetManyPagesInARoundTrip` took 4.9 s where it allows 2. At one page for each round trip, a distant reader cannot follow a hot shard, which is the worse fault.

No check by the reader avoids that, since only an answer to a request that it sent after it wanted the page can rule out a trim. The other way is for a trim to wait until all pushed pages have expired
before it is confirmed. That needs a deadline for each page that holds however slow the link is, and was not built.

## Cost

None.

## Test

The expected failure `overload/pushed-page-comes-just-after-its-trim`.
