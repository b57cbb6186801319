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

## Results

By themselves, pushes took `harborline-shared` from 28.5 to 21.2 µs of the servers' CPU for an event, and its readers' process from 3.4 to 2.2. The followers' median lag
rose from 6.5 to 8.5 ms, with passes 3 ms apart. At 2 ms it is 8.1.

These are single runs on a shared machine, with three sites 80 ms apart, real TCP with Linux's default buffers, and readers in a follower's site.

| One shard's rate, and the readers' door | A follow | A group |
| --- | --- | --- |
| 50,000/s, any door | keeps up, 0.1 s behind | keeps up, 0.8 s |
| 200,000/s, any door, before the next two changes | 125,000/s | 204,000/s, 3.5 s behind |
| 200,000/s, a door in their own site | keeps up, 0.1 s | keeps up, 0.6 s |
| 200,000/s, a door in the third site, two runs | keeps up, 0.2 and 0.3 s | 187,000 and 206,000/s, 3.0 and 1.4 s |

- **A far reader's large pages are compressed.** The limit of 125,000/s matched what a send buffer of 4 MiB carries in a round trip. We first compressed all pages over 32 KiB. But a reader
  that begins during an overload looks far too, and twenty followers of a hot shard would then each have had their pages compressed. Now only pages of 512 KiB are.
- **A far feed joins more pages,** one for each 5 ms of its round trip, since each yield costs a confirmation and a save.

## Readers that are behind

- **One feed** cost its server 1.65 µs an event on one goroutine, so at 500,000/s it could hardly catch up. Of that, 0.58 was compression, which now runs on the readers' free slots, and 0.32 went on
  looking up names to match the prefix, which a whole pool does not need. A feed that began 10 s late at 500,000/s then read 800,000 to 1,020,000 events a second, and had caught up 12 s later.
  We did not run `zone-returns` again.
- **Followers after a stall.** A server kept 32 MiB of unpacked bundles, a quarter of a second. Followers that were further behind each unpacked every bundle for themselves, for 2.3 µs an event
  against 0.7, and stayed seconds behind. They now get room as shares do, up to 256 MiB.
- **Short reads beside a group.** Each connection had an equal share of the readers' time, so 32 consumers that caught up left a thirty-third to a connection with 500 reads a second. A group
  now counts as one reader. On three cores of a busy machine, the reads' p99 fell from 7.2 to 0.46 s, and the group's speed from 179,000 to 90,000 events/s, in one run each.

## A group's pages at a distance

The service sized a share's page by how soon the holder came back, round trips and all. With a lease of 1 s at 80 ms those were over a third of the lease, and pages shrank to one event.
The service cannot know a client's distance, so all three clients now say how long the handler took for each event. Callers that do not are timed as before.

The test for that found two more causes.

| Pages of a group, with events of 10 KiB at 80 ms | Events in a page | Time for 3,000 |
| --- | --- | --- |
| With the holder's own time | 16 | over 60 s |
| A node was asked for 1 KiB an event, so a page of large events never filled its limit, and never grew. It is now asked once more | 208 | 5.9 s |
| An early page skipped its barrier only if one had passed within 200 ms, which at that distance none has. A pushed page now takes none | 1,741, and growing | 1.0 s |
