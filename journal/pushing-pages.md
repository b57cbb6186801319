# Pushing pages to readers

## Problem

A reader asked for each page. Each request cost a goroutine, timers and a barrier, about 77 µs in all, and twenty followers of one stream each read and coded
the same events. With 200 followers that was a quarter of the servers' CPU. At a round trip of 80 ms a page took three to five round trips, so a follower read
12,000 to 15,000 events/s and a group 20,000 to 28,000.

## Options

| Option | Verdict |
| --- | --- |
| Poll less often, or skip the barrier when one has passed lately | 4% and 6% of the CPU in a trial at 125,000 events/s. Nothing at a distance, and the second loses freshness |
| `Read` asks for several ranges of numbers at once | Mends the distance for one stream. A feed's next position is not known ahead |
| A subscription with frames and a life of its own | Failover, limits and keys would each be written twice |
| **A call that may get many replies** | Chosen |

A push is an ordinary call with a window. **Anyone may end it, for any cause, and the reader then asks again from where it is.** So no part of it moves between servers
or reports an error: the new request meets the trim, the revoked key or the recovery on the path that already handles them. A client of an earlier release names no
window, and a server pushes only from version 5, since an older door would pass the field on and take only one reply.

**The window** is 256 KiB, and what the reader has used in the last three round trips, up to 32 MiB. A fixed 32 MiB would let a thousand slow readers hold 32 GiB.
Doubling whenever the reader waits would fill a slow link, ahead of the same client's acknowledgements. By use, all of a client's readers together hold three round trips of what it can handle.

**Freshness.** The first page has its barrier, as before. So does a page that had to wait for room, so a slow reader meets a trim just where it did. The client drops
a page that has lain for over 200 ms and six round trips. Each page is checked against the key in the state that it comes from, so no event that was appended after a revoke gets out.
A server that pushes takes one barrier every 200 ms for all its followers, and ends their pushes if that fails.

**One goroutine serves the followers.** It looks up the streams that have grown, codes each one's new events once, and writes once to each door.
It gives any other case back to the push's own goroutine: a set on other nodes, a full window, more than a page.

**Feeds** are pushed only while they are behind. A page that says "caught up" promises a barrier after the request, and a feed that keeps up asks at most
333 times a second, whatever its shares. Pushed pages are early pages, which the client has confirmed before it yields them.

## A group's pages at a distance

The service sized a share's page by how soon the holder came back, round trips and all. With a lease of 1 s at 80 ms those were over a third of the lease, and pages shrank to one event.
The service cannot know a client's distance, so all three clients now say how long the handler took for each event. Callers that do not are timed as before.

The test for that found two more causes.

| Pages of a group, with events of 10 KiB at 80 ms | Events in a page | Time for 3,000 |
| --- | --- | --- |
| With the holder's own time | 16 | over 60 s |
| A node was asked for 1 KiB an event, so a page of large events never filled its limit, and never grew. It is now asked once more | 208 | 5.9 s |
| An early page skipped its barrier only if one had passed within 200 ms, which at that distance none has. A pushed page now takes none | 1,741, and growing | 1.0 s |
