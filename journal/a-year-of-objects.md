# A year of objects

## The problem

At 500,000 events/s, 0.6.0 made an object every 32 s, and took 75 s to archive it. Each upload listed the bucket four times, each
start opened every object, and the planner went through every run under the lock that apply takes. With [a made-up past](a-made-up-past.md),
the appends' p99 rose from 2.3 ms to 115 ms at 30 days, and to 14 s at a year. A new disk was not filled at 10 days.

## The roofline

A day has 43 billion events, and 3.1 TB at 72 bytes each. The store is assumed to take 20 ms for a request, 100 ms for a page of 1,000 names,
and 90 MB/s on a connection. The prices are assumed too: $0.022 for a GB and month, $5 for a million writes or listings, and $0.40 for a million reads.

| For each day, at a year | The floor | 0.6.0 | Now |
| --- | --- | --- | --- |
| Objects | Any | 2,700 | 169 |
| Bytes written | 3.1 TB | The same | The same |
| Bytes read back | 3.1 TB, once | 12.5 TB | The same: twice by the node that leads, and once by each other |
| Writes | 600 parts of 5 GB | 200,000, $1 | 190,000, $0.94 |
| Reads | 600 | 6 million, $2.40 | The same |
| Pages of listings | 0 | 10.6 million, $53, which would take 12 days | About 2,000, $0.01 |
| Keeping the year | $830 | The same | The same |

So requests cost 0.4% of the storage, and larger parts or chunks are not worth their memory. What matters is time. One connection gives 48 MB/s of 2 MiB chunks,
and 75 MB/s of 16 MiB parts. With 16 of each at once, an upload and two reads in a row can reach 290 MB/s. Runs arrive at 36 MB/s.

## What each change gains

| Change | By itself |
| --- | --- |
| A job keeps 16 chunks on their way, and sends 16 parts at once | A run of 4 GiB is archived at 155 MB/s in the mock, which is 4.3 times the rate of arrival, and one of 1 GiB at 126 to 131, which is 3.5 times. 0.6.0 gave 15. `BenchmarkArchiving` has one node, and shares its cores with the mock |
| The catalogue's totals and its trusted start are worked out once for each change, off the lock | The prototype of this took the p99 from 115 to 3.2 ms at 30 days, and from 14 s to 10.7 ms at a year |
| A connection carries only the names that have changed | Under 100 bytes for a seal at any age, where a year had 90 MB |
| Runs of 256 windows | 60,987 runs in a year, and not 975,796. Each event is still merged once, and the index has a fifth of the bytes |
| Listings by range | 5 requests for three ranges and the claim, among 20,000 objects or 60,000 |
| A start opens 32 objects at each end | 64 objects, and not all |
| A new disk records old runs from its ledger | At a year it had not ended after 90 s, and then took 8.0 s. Asking the peers for no list of those runs made that 4.2 s |
| Sixteen expired objects become one run of marks | 1 upload and 2 entries, where there were 17 and up to 34 |
| The copies of indexes are listed in stretches, 32 at once | Asking for them first had made a new disk take 21.6 s at a year, and over a minute at five. That is now 9.0 and 33 s |
| A list of runs comes [in stretches](bugs/list-of-runs-outgrows-a-frame.md) | Nothing at a year. At five, a quarter of a core on each node |
| A snapshot shares the list of archived runs | Beginning one held apply for 4.3 ms at a year and 14 ms at five, and now for under 0.1 ms |

## Measured

Each run of the past is tiny, so these show the cost of the runs' number. `a-year-old` ran at its full load on 32 quiet cores, for 40 s, by turns with the same load on a new cluster.
That was before the last three changes above. The second run at a year had no lookups, nor had any new one. In the first new one the host was busy.

| | New | A year |
| --- | --- | --- |
| The appends' p99, with a server wiped half way | 26.5, 11.3, 11.4 ms | 14.0, 10.1, 11.3 ms |
| The same in the first sixth | 36.7, 11.6, 8.3 ms | 7.9, 7.7, 7.7 ms |
| In the last sixth, when only the old cluster was still filling that disk | 8.7, 7.2, 7.2 ms | 9.7, 9.4, 11.8 ms |
| One parcel's p99, at 100 lookups a second | | 146 and 114 ms |
| The largest node | 1,326, 1,183, 1,208 MiB | 1,510, 1,341, 1,480 MiB |

So the 1.17 s that lookups had on four cores were the cores'. The wiped server was not whole in the 19 s that those runs left it.

These are single runs on four cores of a busy machine, at 2,000 events/s with no lookups. At five years the data was in memory.

| | A day | 30 days | A year | Five years |
| --- | --- | --- | --- | --- |
| Runs | 167 | 5,013 | 60,987 | 304,936 |
| A wiped server is whole after | 2.0 s | 5.4 s | 9.0 s | 33 s |
| Three servers start at once, on folders that have just been written | 0.25 s | 1.2 s | 9.5 s | 6.4 s |
| The archiver's and the mergers' looks at the list, in parts of a core | | | Too few to show | 2% |
| A change of the ledger's list holds apply, in `BenchmarkLongCatalogue` | | | 1.1 to 1.9 ms | 6.9 to 7.9 ms |

The 9.5 s looked like the lab's own writes, but a restart took 18.7 s. A start synced every file, and so flushed the disk for each empty index. An earlier 2.1 s had hidden that, with its data in memory.
Those files now get no sync of their own. The first start at a year then took 2.9 s, on 32 cores of a busy host.

Three single runs at full size came last, on that host, and none met its bounds.

| Scenario | Steal | Result |
| --- | --- | --- |
| `a-year-old`, for its whole 90 s | About 19%, by the host's count | It was stopped after 175 s, with no report |
| `short-reads` | 31% | The reads' p99 was 452 ms, and the appends' 772 ms, so it says little |
| `harborline-steady` for 120 s, with windows of 60 MB, `archive_after` at 10 s and the mock | 2.3% | A server's runs grew steadily to 4.6 GB, so archiving did not keep up. The p99 went from 113 to 145 ms, and the group fell 49 s behind |

No promise was broken in the two that ended. The archive fell behind [for its merges](keeping-up-with-the-archive.md). At a twenty-fifth of that load, with windows as much smaller, a server's runs stayed between 20 and 28 MB.

A rule that expired 13 days of a year at once removed 1,100 objects from a follower's list in 72 s, where 0.6.0 deleted 2 in 30 s at ten days. Real indexes take longer to read.

On SeaweedFS, an object of 1 GiB was archived at 136 MB/s, with the store on the same four cores. Eight uploads survived 110 kills with power cuts, and their expiry 30,
in a bucket that was too large for one listing.

## Decisions

**An object is still one run.** A set that fills 256 windows within twice `--archive-after` merges them [in one step](merging-once.md), as it does with no archive. So no format
is new, and nothing is converted. Packing several runs into an object would have spared the room for that merge. But it keeps sixteen indexes and sixteen requests for a stream's read, and needs
a second kind of name in every gate.

The first bound that we thought of was half of `--archive-after`. A set at 130,000 events/s would then have made 700 objects a day, four times as many as a busier one.

**Nodes need not agree on that merge.** If the node that leads lacks the room, it archives the sixteen smaller runs. Another node would have kept its 18 GB for good, so it now gives
them up for those objects, by the usual gate. `models/parts.pml` has that step, and three rules that lose events. Its first version called two of them safe, because the other node's disk was never lost.

**A listing by range is as good a proof as a whole one was.** One request must show an object beside the claim, since two may reach two buckets. But past 1,000 objects a listing
was already many requests. So a bucket that fits one page is still listed in one, and a larger one gives the pages that matter. A copy of the claim beside each day's objects would be stronger,
but moves and erasures would have had more marks to close. The collector looks where the ledger has changed, and at 900 further runs by turns, for what a former leader left.

**All objects are opened only while the members change.** That is when a last copy can be dropped. So `set replace` still opens 62,000 objects at a year, which is at least 5 minutes (worked out).

**The catalogue is a flat list, in the state and in memory.** We were to keep its old parts in the bucket, as a tree by time, and did not build that. At a year the list has 6 MB in a snapshot of
about 60, and 4.4 MB on a node. It is also the only record of which objects ought to exist that does not go with the bucket, and reads, erasures, recoveries and salvages all
take it as a slice. The price is that some background work still goes through it: each change of a folder copies it, and the archiver and the mergers compare it each second. The table above shows that it is not the limit. At five years the list costs
2% of a core, and one step of 8 ms for each object, which is every nine minutes. What did show at that age was a frame's size, a listing and a snapshot's first step, and each took a few lines. A tree pays off at about ten years.

**Expiry still uploads.** A run also has the ranges of ended tokens, by which a client learns whether its append was stored, and the marks by which a feed learns what it missed. With no upload
those would be only on the nodes, or lost. They take about a ten-thousandth of the sixteen objects' bytes.
We looked at two more ways to do without. Keeping each object's copy of its index in its place needs no upload, but leaves 3.4 TB a year that never expire. Letting the ranges and marks
go with their object needs only one entry, but a client that was cut off for longer than the retention could then not learn of its append, which is promised. One small upload every two hours costs less than either.

**`backup --new-only` is off by default.** A backup that does not read the earlier files can report success on top of a damaged one.

## Wrong guesses

- Fetching ahead into the readers' shared cache seemed enough. Its 32 chunks hold what two jobs fetch ahead, so each job now has its own.
- Giving every long read such a cache of its own failed a test, in which a feed reads an object that was deleted because all its events are trimmed and the archive is full. It passes only by what the shared cache kept.
- A group of expired runs was first checked by the round's trims, and written by a copy of them. Where the two differed, it copied every event.
- The scrub of a node's own disk seemed harmless. It opened every object in each pass, with no pause.

## What still grows

- **An erasure** [patches](erasing-by-patches.md) each object that has the stream, and their locators are then made again.
- A start lists the folder of runs, and asks each peer once for its list. A new disk makes an empty file for each run, which is most of its time at five years.
- A new disk is whole only once it has the indexes that no node has evicted. At full size that is the cache's 50 GB, or 40 s more at 10 Gbit/s (worked out).
- A folder is listed whole, as is a bucket in an erasure, a move, a recovery and a search for a lost object.
- An archive of an earlier release keeps its sixteen times as many objects until they expire.
- The reads that check a new object come in bursts of up to 800 MB/s on each node. We did not measure what that costs the appends on a real network, nor a merge of 256 windows at full size.
