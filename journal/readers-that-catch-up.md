# Readers that catch up, and those beside them

## Problem

In `zone-returns` the feed read 350,000 to 600,000 events a second, of 500,000 that were written, and ended 10 s behind. Neither it nor its server used half a core.
And while a group of 32 caught up, a thousand short reads a second had a p50 of 864 ms and a p99 of 2.2 s.

## The feed

A page of 2 MiB has about 8,000 events. The server needs 1.0 µs for each, and the lab's reader 0.7, so a million a second is the most for one feed. The rest was waiting.

- **Its window was three of its quickest round trips,** which is 6 ms nearby, or less than a page. On a busy machine each page then waited for a real round trip of 10 to 30 ms. A round trip now counts as at least 20 ms.
- **It confirmed three pages at a time,** and handled none meanwhile. It now fetches one page ahead for each 2 ms that the latest confirmation took, up to 15. Always fetching 15 would let one share take all of its client's early pages.
- **A server went through all 2 million names for a new prefix,** under the state's lock. It now passes over whole pools.

| A feed that starts 7 s late at 400,000 events/s, on ten full cores; one run each | Events a second until it has caught up |
| --- | --- |
| Before | 422,000, and still 4 s behind after 13 s |
| The window | 511,000 |
| And the pages ahead | 578,000, and up to 950,000 in a second |

With the third, the feed's second second had 230,000 to 370,000 events where it had 90,000 to 160,000. The whole was no quicker, at 572,000.

**At full size the feed still falls behind,** by up to 13 s, while the lab and five servers keep 26 of 32 hardware threads busy. It read least while shards were being dealt, so we blamed the
state's lock, which it takes for each event. We had early pages name a pool's shards by themselves, and check for trims only at their end. That gained nothing, with 572,000 against 572,000 and 337,000 against 337,000, and we dropped it.

Timers in a small run on full cores then showed the cause. Each of a feed's two serial parts gets only half of its speed there: the server took 2.0 µs of real time for an event, and the lab's own check 1.65.
So one feed needs a free core at each end, and beyond that it needs shares. Unpacking bundles ahead on other cores, or not compressing for a near reader, would each take a third off the server's part. Neither was built.

**The scenario's bound cannot be met.** It wants a p99 of 5 s for `feed_lag_ms`, which counts from when an event was due. But two fifths of the shards wait for a lease of 10 s to run out,
so the p99 of the appends' own wait is 8.5 s. The lab now also reports `feed_delay_ms`, which counts from when an event was stored.

## Short reads

Readers' turns were fair, but a turn lasted for a whole page, and a read needs a new one after each visit to the disk.

| Option | Why, or why not |
| --- | --- |
| Keep one slot for readers that have no turn | On four cores, a lone group would lose half of its speed |
| End a page early when someone waits | Under steady reads every page would be tiny, and each reopens its runs and saves a position |
| **Step aside in the middle of a page,** about once a millisecond, for a reader that has used less time | **Built.** The page then goes on before its group's others, so few are open at once |

| 1,000 reads a second beside the group, with four cores for each server; one run each | p50, ms | p99 | The group, events/s |
| --- | --- | --- | --- |
| Before | 737 | 1,290 | 359,000 |
| Stepping aside | 9 | 206 | 380,000 |

Compressing a page, and the rests that pay for sending it, still cannot be interrupted. While a wiped server copied 174 MiB back, the same reads had a p99 of 14 ms with no change.
