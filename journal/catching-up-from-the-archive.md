# Catching up from the archive

## The problem

A group that is an hour behind reads large objects, and nothing had timed that. The lab's read-back ran at 0.4 million events/s, and we took that for the rate of reads stream by stream.
It is not: the read-back is a plain feed in shares. `bench/catchup` now times a group, such a feed, and reads by stream, with short reads and appends beside them, and checks every event.

## The limit

For a group of 8 on three servers of 8 cores, and a bucket that answers after 20 ms and carries 90 MB/s on each connection. An archived event has about 70 bytes.

| What bounds it | Counted as | Events/s |
| --- | --- | --- |
| The readers' 12 turns | A page costs about 1.3 µs for an event, of which 0.35 is unpacking the block and 0.55 packing the page | 9 million |
| The busiest share, whose pages follow each other | It has over a fifth of the events, at 0.7 µs each besides the packing | 6 million |
| The bucket, with one request of 2 MiB at a time for each share | 43 ms for 29,000 events, of which the share wants about half | Little more than 1 million |

The last was the state of things. A share's streams lie in stretches of about 1 MB, so its pieces of 2 MiB were half others' events. Shares that wanted the same piece at the same moment each fetched it.
The group took 270 bytes from the bucket for an event, and the servers mostly waited.

## Options

| Option | Why or why not |
| --- | --- |
| Fetch a page's blocks side by side when it begins, as a read of a stream does | Each page of 9,000 events would wait 27 ms. That leaves the busiest share 230,000 events/s, and the group 1 million. Not built |
| Fetch the next pieces of 2 MiB ahead | It hides the wait, but each server fetches the whole object, and with many shares nearly all of it in vain. Not built |
| **Fetch ahead the stretches that the top of the index gives for the share, and keep them on the node** | Chosen, in `storage/page_parts.go`. It reads no page of the index twice, and shares that want the same bytes wait for one request |

A feed begins with 256 KiB, so that a peek costs less than it did, and doubles that up to 4 MiB. A node keeps up to 96 MiB of such parts, each for 5 s after its last use. Without room, a feed reads as before.

## Measured

24 million events of Harborline's traffic in 2 million streams, 92% of them in the archive. One machine of 32 cores, with TLS, data in memory and under 0.1% steal. The commits took turns, and each cell has all three runs.
The second column also has [the classes of turns](live-readers-first.md), which change nothing while slots are free.

| | Release 0.7.0 | Now |
| --- | --- | --- |
| A group of 8, million events/s | 1.09, 1.17, 1.09 in its first 15 s | **2.73, 3.20, 2.70** to its end |
| Bytes from the bucket for an event | 277, 252, 276 | 71, 72, 71 |
| The servers' µs for an event, with the other work | 3.3, 3.3, 3.4 | 2.6, 2.6, 2.6 |
| 500 short reads a second beside it, p99 in ms | 5.7, 6.1, 5.7 | 5.9, 6.7, 7.3 |
| 500 appends a second beside it, p99 in ms | 5.4, 4.5, 4.6 | 7.1, 6.8, 5.4 |
| The largest server, MiB | 607 to 632 | 662 to 667 |
| A plain feed in 8 shares, in its first 6 s | 0.57, 0.58, 0.59 | **1.55, 1.48, 1.63** |

No full load of appends ran beside these. On six cores for everything, the fetching alone took a group from 0.73 and 0.77 to 1.0 million events/s, and the cores were then full.

## A slow save

On separate machines at 1 million events/s, a group fell 40 s behind while its servers and its consumers had idle cores. Commits took 30 to 500 ms there. A share handles the pages at hand and then waits for its save, and it
fetched only four pages ahead unless their confirmation was slow. It now goes by the slower of the confirmation and the save. With 200 ms added to each save, two shares on six cores went from 267,000 to 709,000 events/s, in one run each.
That this was the cause on those machines is an inference, and they have not been tried again. A client still has at most 16 early pages in all, so slow saves bound it at about 140,000 events for each save.

## What stands in the way

- **A group reaches half of its limit.** A page's packing waits for its reading, and the last share to finish runs alone. We did not take a table of the shares' times.
- **Shares of a plain feed, or of streams in no pool, each unpack every block,** so 8 of them cost the servers twice what a group does. The split is part of saved positions, and cannot change for them.
  A cache of unpacked blocks needs the shares to stay together. A page of each spans 22 MB of it, the hot stream's share falls 300 MB behind in one object, and the shares are spread over three servers. So it was not built.
- **Reading stream by stream is no way to catch up, and is unchanged.** On six cores, 16 readers got 3,900 events/s and 128 got 18,000. A stream has a few events in each object, and pays a request and a block of 10 KB for them, or 2,700 bytes an event.
  Adjacent streams share that block, so the parts could spare most of the requests. Unpacking it for each stream would still cost about 20 µs an event.
- **A page takes the state's lock for each stream.** On followers at 800,000 events/s, 0.4 to 0.5 goroutines waited for it at any time, which is a fifth to a half of those that were building a page.
  Naming a pool's shards without it, and looking for trims once at the page's end, [gained nothing on full cores](readers-that-catch-up.md#the-feed), but has not been tried where cores are idle.
