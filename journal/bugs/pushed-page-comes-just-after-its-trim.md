# A pushed page came just after its trim

## Found by

A review of [the first fix](readers-of-all-four-clients-get-events-after-their-trim.md).

## How it showed

A reader trimmed its stream, went on at once, and got the next page.

## Cause

It checked for a trim only after 10 to 40 ms of its own work. A trim takes less than that.

## Fix

A page counts only on the strength of a request that was sent after the reader wanted it. So all four clients describe the stream before each pushed page.

At the end of a stream, small pages would then arrive faster than they could be checked. A push now ends there, and the reader polls. Go's stale reads get no push, as in the other
clients, since the check needs a majority.

## Cost

A backlog's pages still travel while the reader works, but each takes one more round trip. A follower of a busy stream gets its events about half a round trip later: at a round trip of 30 ms,
pushes [had cut Python's delay](../features-in-other-languages.md) from 38 to 25 ms. We did not measure either again.

## Test

`TestNoPushedPageComesAfterItsTrim` in internal/testing/client, and a test of pages with a made-up door in Python and in TypeScript. The conformance rule `AQuickReaderGetsNoPageAfterItsTrim`
catches the old code only if it is quick enough, as it was with Java and Python.
