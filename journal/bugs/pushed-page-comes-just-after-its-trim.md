# A pushed page comes just after its trim

## Found by

A review of [the first fix](readers-of-all-four-clients-get-events-after-their-trim.md).

## How it showed

A reader trimmed its stream, went on at once, and got the next page.

## Cause

It checks for a trim only after 10 to 40 ms of its own work. A trim takes less than that.

## Fix

A trim's answer waits 50 ms, which is longer than a reader of any client works without asking. It waits only if some server may have pushed pages of that stream in the last 10 s. The door already asked
every server to catch up, and each now says that in its answer. A server that is silent, or runs 0.6.0, counts as one that may have. Retention's trims do not pass a door, and never wait.

We looked for a way with no clock, and found none. If a reader takes a page without a round trip, the trim must wait for that reader, and only a clock can end the wait for one that is silent.

| Other way | Why not |
| --- | --- |
| Describe the stream before each pushed page. All four clients did in 3af80761 | `TestReadersAtADistanceGetManyPagesInARoundTrip` took 4.9 s where it allows 2. At one page for each round trip, a distant reader cannot follow a hot shard |
| Do that only for near readers | A follower that falls behind would add a barrier for each small page, so delay would create work |
| Tell the readers, and wait until they confirm | The notice waits behind the pages, a busy handler answers late, and a dead one needs the timeout anyway. It takes new messages in four clients |
| Let every trim wait 50 ms | A script that trims streams one after another would manage 20 a second |

A page that is in hand or on the wire, or that a check whose answer is on the wire allows, still comes. That is an assumption.

## Retention's trims

A later trial had a Go reader work through a stream while an age limit trimmed it, and another goroutine call `Describe` in a loop. In six runs of six, the reader got 153 to 323 more events after `Describe` had shown the trim, all within 0.4 ms, and then the error.
A busy reader can go on for 40 ms. We left that as it is. A command's trim has an answer to hold back, and retention's has none: it shows in every description, error, status and metric. The reader has the same inputs as in a run where the trim
came 40 ms later, which no rule forbids, and the events are the right ones. Nor would stopping the pushes first help, since the page in hand would still come.

## Cost

A trim takes 50 ms longer while its stream is being read by push, or a server is down. Streams share 16,384 counters, so with many followed streams most trims wait. Each server spends 256 KiB on them.

## Test

`TestATrimWaitsOutPushedPagesAndNothingElse` in `internal/testing/nodesim`. The fix is in the door, so it covers all four clients, whose checks `ATrimDropsPushedPages` tests.
