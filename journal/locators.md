# Locators: finding a stream or a subject in a year of archive

## The problem

A lookup opened [the index of every run](subject-index.md). With [a made-up past](a-made-up-past.md) of one day, 100 lookups a second had a p99 of 109 s.
A year at Harborline's rate is 61,600 runs of 256 windows, whose indexes do not fit on a node. One parcel of 5 billion is to be found in 1 s.

## The least that it can cost

A parcel has 25 events in about 25 runs. So the floor is one request to learn where they are and 25 to fetch them: two rounds, 0.3 MB, and at
$0.40 for a million requests, $90 a day for 100 lookups a second. To name a block among a year's takes 37 bits, or about 3 bytes for an event
when a parcel's events share their key. Requests cost far more than bytes: at that rate, one more request for each event costs as much as 110 TB.

## Layouts

These are for a year and 25 events. They are worked out, but for the last column, which was measured with 8 events as described below.

| Layout | Requests | Rounds | Bytes | Dollars a day | Measured |
| --- | --- | --- | --- | --- | --- |
| Each run's own index, side by side | 246,000 | 3,900 | 100 MB | 850,000 | At 30 days, 17,000 requests and 8.6 s |
| A filter for each day, which names the runs | 515 | 7 | 18 MB | 1,780 | |
| The same by day and by month | 177 | 7 | 15 MB | 610 | |
| A table for each day, which names the pages | 440 | 4 | 3.5 MB | 1,520 | 389 requests, 3 MB, 161 ms |
| **Such tables, merged by fours** | 84 to 93 | 4 | 0.6 MB | 300 | 37 requests, 97 ms |
| The same with each page's and block's place and checksum in the entry | 59 to 68 | 2 | 0.6 MB | 220 | |

A table that names only the run leaves six requests in a row for each: its footer, its top of 560 KB, the directory, the bucket, the page and the block.
The last layout would take about 19 bytes more for each entry. It is cheaper at a steady 100 lookups a second, but if every event had a subject it would add
40% to the archive. We kept the small entries. The second, third and last layouts were not built. The first and the fourth are the chosen code with other constants: no locator at all, and one for each 167 runs with no merging.

## Decisions

- **Sizes by fours, and not days and months.** Sixteen runs get a locator, and four of a size are merged: 16, 64, 256 (a day and a half), 1,024, 4,096 (24 days) and so on.
  A year has 9 on average and at most 18. By sixteens it would have about 30. An entry is written six times, but all entries are a thousandth of the archive.
- **No directory.** Keys are spread evenly over slots of 8 KB, so a slot's place follows from its key, and a node holds nothing for a parcel. It keeps about 100 bytes for each run.
- **A run is named in full.** Naming it by its stretch of the log would have let a locator outlast a trim's rewrite. But then a repair that fills a gap, or a recovery
  that uses the same indexes again, gives a short answer, and the erased subjects' hashes stay. With the full name, trims, expiry, recoveries, restores and accepted losses need no code: the run is read directly until it has been indexed again.
- **Nothing is committed.** A node lists the prefix every 30 s. A head is written after its parts, and names are random and never used again. So two leaders, or a kill, leave only garbage.
- **The events are read again.** A run's own index has 9 bits of hash beyond its count of keys. Merging those would send each lookup to 60 to 120 runs in vain. Keys have 48 bits.
- **An erasure ends only when no locator names a run that it has not found clean.** Such a locator is written again without those runs, or just deleted if that fails. Uploads are
  guarded as those of runs are. `models/locator.pml` shows that a member must also go by its own ledger, since the peer that it asks may not have heard.
- **A stream's entry has its first number and its count.** So finding the run of an event reads no run, and a search for a subject in one stream passes over runs unread.
- **Each run's highest stream is in the head.** Without it a new consumer group opened all 61,000 runs, and the first scenario at a year did not end.
- **Any node deletes a locator that has failed to read three times,** since the node that leads may never read that slot. A move copies the locators if it lasts long enough, and otherwise they are made again.

## Sizes

`BenchmarkSizes` codes a 4,096th of the keys of locators at full size. The rest is extrapolated.

| Runs | Bytes for an event with a subject | For a stream in a run | In all, with a quarter of the subjects' slots empty |
| --- | --- | --- | --- |
| 16 | 6.7 | 4.6 | 0.44 GB |
| 256 | 4.5 | 4.1 | 5.2 GB |
| 4,096 | 4.2 | 4.1 | 80 GB |
| A year | 4.2 | 4.1 | 1.2 TB, or $28 a month. With a subject on every event, 89 TB |

`BenchmarkBuild` indexes a real run of 15 million events. That took 0.28 µs an event, or a seventh of a core at Harborline's rate, and 0.89 µs with a subject on every one.
A lookup in it made one request to the locator, and read 21 KB of the run for each event.

## Measured

`TestOldHistoryIsReadWithFewRequests` has one server, a mock that takes 20 ms a request, and four cores of a busy machine. Each figure is the median of seven reads, whose answers are checked.
The runs are tiny and a parcel has 8 events, so requests are true to size but for that, and bytes are not.

| Age | Runs | Locators | A parcel | Its requests | The first after a start |
| --- | --- | --- | --- | --- | --- |
| A day | 167 | 4 | 91 ms | 22 | 0.33 s |
| 30 days | 5,013 | 6 | 89 ms | 30 | 0.43 s |
| A year | 60,987 | 13 | 97 ms | 37 | 0.46 s |
| 30 days, before this and [fetching ahead](fetching-ahead.md), with every index on the disk | 5,013 | | 315 ms | 8 | 0.35 s |

The last row shows that larger runs alone had taken most of the wait at 30 days. But its runs' indexes are tiny and in memory, and its time grows with their number.

`a-year-old.toml` ran for 30 s with 100 lookups a second, on the same four cores, which the mock and the fleet share. These are single runs, and all 3,043 answers of each were right.

| Servers | Beside | p50 | p99 | The nodes' cores |
| --- | --- | --- | --- | --- |
| 1 | 500 events/s | 110 ms | 474 ms | 1.9 |
| 3 | 2,000 events/s and a consumer group | 146 ms | 1,167 ms | 2.9, so the cores were full |

On 32 quiet cores, at the file's own rate of appends, [the p99 was 114 and 146 ms](a-year-of-objects.md#measured).
Against SeaweedFS, `TestLocatorsInS3` writes, merges, reads and erases locators of tiny runs, with restarts. No object of full size was tried there.

## Wrong guesses

- Ranking locators by how many runs they cover. A copy then ties with its original, and the loser is written again for ever. They now have generations.
- That a few hundred small requests a second are free. Amazon's client takes about 0.35 ms of processor time for each, so 100 lookups a second filled four cores together with the mock.

## What is left

- A feed that is past its first page must be told of trims, so it still reads each run that has any.
- A merge that is interrupted begins again. The largest of a year takes about three hours on one connection.
- One damaged slot costs its whole locator, and making that again reads all of its runs. So does an erasure that rewrites every run.
- Amazon allows 5,500 reads a second on one prefix until it has split that. A steady 100 lookups a second need more.
