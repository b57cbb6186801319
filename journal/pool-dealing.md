# Dealing pools

## Problem

40,000 workers join over 4 s and must hold 2 million shards within 10 s, in at most 1.2 grants a shard. When half
of them die, 2 million more grants must not stall appends. One worker joining or leaving should move only its share.

## Options

| Option | Why not |
| --- | --- |
| Consistent or rendezvous hashing | Uneven at 50 shards a worker, no cap, and rendezvous visits every shard on a join. |
| Compute a full assignment on each change | One step that visits every shard, or a plan that is stale before it is carried out. |
| Deal as workers join | The first takes everything. Keeping n workers even as they join one by one costs about ln n grants a shard: 11 at 40,000. |
| **Two heaps and no plan** | Chosen. Free blocks go to the least loaded, and surplus is recalled from the most loaded. |

The other three were rejected on paper.

## Details that mattered

- **The first deal waits** for a pause in joins: 0.4 s, plus 0.5 µs a shard (1.4 s at 2 million, 2 s at most), and no longer than 7 s. From version 7 that bound is shorter by the part for the shards, so 6 s at 2 million.
  A fleet that takes longer than that to start is dealt to early and rebalanced afterward, and may pass 1.2 grants a shard.
- **A share counts overdue workers' shards as free.** Dead sessions end over 3.3 s, a few hundred in each tick. Spreading each
  tick's orphans evenly would send every survivor dozens of notices. Topping one survivor after another up to the final share sends one.
- **Recalling only above the rounded-up share starves a newcomer.** With everyone at exactly 50, one more worker makes the share 49.99,
  and nobody is above 50. So the pool also counts how many members have each load, and recalls while too many have the extra block.
- **The rebalance delay is 3 s** by default. In a rolling deploy, membership changes every 2 s, so nothing is recalled: returning
  workers stay empty and take the next machine's shards. After ten delays it rebalances even without calm.
- **A shard released unasked rests with its worker,** for 0.1 s doubling to 25.6 s, and counts toward its share. Otherwise a
  failing worker would be the least loaded and attract more. The price is that a worker that always fails keeps its share until it leaves.
- **A block is dealt only when all of it is free,** so no owner is stored for a block.

## Figures

From the state machine alone, with simulated workers and no network (`fleet_test.go`, `bench_test.go`). Times are on a shared machine.

| Case | Result |
| --- | --- |
| 40,000 join over 4 s, 2M shards | all held within 6 s of service time; 1.0 grants a shard; one notice a worker |
| That first deal | 800 entries of 550–600 µs |
| The first deal of 10M | 3,637 entries of 474 µs |
| 20,000 of 40,000 die, 1M orphans | 595 entries, 206–270 ms in all |
| The same with 5M orphans | 2,494 entries, 737 ms in all |
| One of 100 joins or leaves | at most one share moves |

We guessed 100 ns for a grant. A cold start's took about 200, in memory that it touches for the first time, and a step took 0.8 ms. So a
grant now costs three units of a step's budget instead of two. The costs decide results, so changing them again changes the log's format.

## Further rules

A pool deals a block only when all of its shards are free, and never to a worker that has not renewed for half a lease or that has only UDP. If a worker that has left
the pool releases part of a block, the rest is recalled. A shard that is released without a recall is dealt again after 0.1 s, which doubles to 25.6 s while the shard
keeps coming back within 30 s. Rebalancing moves at most 50,000 shards a second, and fewer while workers are slow to release.
