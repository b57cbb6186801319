# Fetching ahead from the archive

## The problem

A stream has a few KB in each run. A read made one request for each, in turn, and sent nothing until its page was full. At one day of age the first event came after 53 s.
With a slow bucket [it never came](bugs/page-that-takes-long-to-fetch-never-comes.md). The floor is the rounds that one run needs, since all runs can be asked at once: three, or 60 ms, and two more for [the locators](locators.md).

## Options

| Option | Why or why not |
| --- | --- |
| Read whole runs in other goroutines, and queue their events | It unpacks outside the readers' turns, and repeats the rules for gaps, trims and subjects |
| A window that slides over the runs | A page that ends by time throws away all that is on its way |
| **Batches that only record bytes** | Chosen. A goroutine walks a run's index and fetches its blocks. The read then goes through the run with the usual code, and finds the bytes at hand |

- A batch has up to 128 runs. Each learns from the one before how much room the page has left, so a hot stream fetches one range of one run.
- A page begins no new batch after 100 ms, but takes what it has begun. It leaves a run that lags the others by a second.
- A caller that may want only one event, as a search does, begins with one run.
- A feed ends its page after 1 s in the archive, and says where it is after 2 s with no event. It fetches small runs whole, in batches.
- A search by time guesses from the labels that it has seen. A steady stream of a million events then takes 8 probes and not 20, and one that comes in bursts 21 to 23.

## Measured

As for [the locators](locators.md#measured). A day is 167 runs.

| | The first event, from a number | A day of the stream | The first event, from a time | A subject in one stream |
| --- | --- | --- | --- | --- |
| 30 days, before | Not in the 100 s that all seven had | | | |
| A day (83 runs read) | 83 ms | 83 ms | 116 ms | 47 ms |
| 30 days | 136 ms | 239 ms | 440 ms | 179 ms |
| A year | 154 ms | 261 ms | 387 ms | 378 ms |
| A year, again, beside a compiler | 246 ms | 446 ms | 390 ms | 455 ms |

A read from a time misses its target of 0.3 s. Its probes follow each other, and take three requests each. A real stream needs about three more than the past's, whose events are evenly spaced.
A cache of the last few blocks would serve half of them, but it would also hide damage from the reads that look for it.

Each request began in a new goroutine, whose stack then doubled five times deep inside Amazon's client. Growing it once, first, took the servers' time in that from 12.3 s to 3.8 s, in 30 s of 100 lookups a second.

## Short reads beside bulk work

`scenarios/short-reads.toml` reads recent streams while a group catches up, and then while a server is rebuilt. It was cut to 40,000 events/s, 200 reads a second and 30 s, on four
cores of a busy machine, with data in memory. The two programs took turns.

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Release 0.6.0 | 4.22 and 2.68 ms | 36.1 and 28.9 ms | 63 and 48.5 ms |
| Now | 4.29 and 3.22 ms | 43.3 and 25.3 ms | 126 and 42.1 ms |

So at this size no read waited long behind either, and the turns were left as they are. But the catching up took only 3 to 4 s of the 30, and the rebuild under 2 s, so the last column is nearer to their own p99.
In a later run at 50,000 events/s and 300 reads a second, 83 of 13,500 reads took over 50 ms. Seven were during the catching up, and 17 during the rebuild, none of them over 70 ms.
Fifty-six came before either, beside one read of 41,000 events on the same connection, whose turns go in order. So a program should give its long reads a connection of their own.
The one run at full size [missed the target](a-year-of-objects.md#measured), on a host that took 31% of its time.

## What is left

A feed still read a large run in pieces of 2 MiB, one after another, which is about 50 MB/s from the mock. [That came later](catching-up-from-the-archive.md). A signed request of our own would cost a fraction of the client's.
