# What sorting and merging must cost

## The problem

In 038032ff, on a Xeon, an event cost 2.6 µs to sort, 2.4 to merge and 3.6 to check that merge, since all three nodes unpacked both the parts and the result. Without an archive it was merged twice.
That is half of the servers' CPU in the steady state.

## The roofline

These are the codecs alone, on one warm core of an EPYC, for the lab's events of 223 bytes in blocks of 32 KiB. Each time is the best of three.

| | Bytes | In, ns | Out, ns |
| --- | --- | --- | --- |
| zstd | 55.4 | 851 | 232 |
| MinLZ | 89.8 | 298 | 136 |
| MinLZ at its lowest level | 96.3 | 249 | 133 |
| MinLZ and Huffman codes | 70.4 | 623 | 283 |
| S2 | 94.5 | 306 | 150 |

A sort must unpack a bundle (280 ns), fetch each event from memory in a new order (about 100), compress it (300) and write it (about 100): 0.8 µs. A merge must decode once, run zstd once and write: 1.1 µs. A check must decode once: 0.3 µs.

## Decisions

**Unmerged runs use MinLZ, except for blocks that one stream fills.** MinLZ alone gives 105 bytes an event with heads and index, and the bound is 100. We had meant to add Huffman codes, but they save bytes at twice
zstd's price, and decode more slowly. A merge gains nothing by packing a busy stream's block anew. So those get zstd at once, and merges copy them. That is about a third of the lab's events.

**A merge is checked by a sum.** Each run keeps the sum of a hash of each event, with its stream, number and labels. Every node still reads all of a merged run and walks its own parts' spans. But it adds up their sums instead of unpacking them,
apart from the events that the merge dropped. [We once thought](bugs/bit-flip-in-a-merge-reaches-every-copy.md) that sums would not survive a trim. If the sums differ, the old comparison decides, so a wrong sum costs only time.
We did not let one peer check for all, which would have saved 0.4 µs more. A node would then drop its parts on another's word.

**A long history is merged once.** A set saves up 256 windows and merges them straight to the top level. The run is the same as two merges would give, so nodes need not agree on the way.

We first meant to do that always, which would have been a loss for most clusters. Such a run spans ten minutes at 500,000 events/s. Under a retention of an hour, each sweep would unpack it, and every node would rewrite it as it expires.
Those events were merged only once anyway, since the second merge came after 2.6 hours. So a set does it only if it already holds 16 times that run.

| Option | Why not |
| --- | --- |
| Drop the second merge | A 4 TB disk would have 3,000 runs and not 650, and a read of a quiet stream or a subject opens each |
| Keep both, with MinLZ in the first | It saves only 0.4 µs, and the last 2.6 hours take 30% more space |

One more trap showed on paper. An incremental backup begins inside a merged run, and each part that is taken out costs two passes through all of it. An hourly backup would now have made up to 60 passes through 300 million events.
So a run of over 4 GiB goes to a repository whole, which already copes with runs that overlap.

## Measured

`BenchmarkHistory`, with 3 million events and the builds side by side on a busy machine. A second run of the new code is in brackets.

| ns of CPU for an event | Before | Now | Roofline |
| --- | --- | --- | --- |
| Sort and write | 1,874 | 1,378 (1,168) | 800 |
| Check the sort | 431 | 429 (345) | 200 |
| Merge | 1,755 | 1,255 (1,368) | 1,100 |
| Check the merge, on each of three nodes | 637 | 377 (487) | 300 |
| Bytes until the merge, and after it | 75, 74 | 97, 74 | |

A set with a long history thus spends about 4.3 µs on these where it spent 9.6. Of that, merging once gives about 2.6 µs, the sums 1.2, and the codec with the copied blocks 1.5. The merge of 256 windows has run only scaled down.
These figures leave out copying the larger unmerged runs to two peers, which an earlier trial put at 0.3 µs more. `harborline-shared` at 200,000 events/s had 95.6 bytes an event on disk.

## What did not help

The lab's steady scenario reads every event from each server with five shares. A block holds many streams, so that decodes each 15 times, and took a fifth of the servers' CPU in a scaled-down run. We gave the shares a cache of 64 MiB of decompressed blocks,
and expected them to fall into step. It saved only about a quarter of the decompressing, so we took it out. A consumer group splits a pool by ranges of ids, and has no such cost.

To reach the single merge, the simulation first made no group count as small. One flooded run of 85 then stayed "behind with merging", at about 260 runs. Its nodes had merged different stretches in different ways, so a group was
often due on one node while the node whose turn it was saw no need, and waited 10 s. With groups of two the status allows 16 runs of slack, which that run filled in seconds. A real set's slack is five minutes. So we changed the simulation's setting.
That explanation missed [a fault of the product](bugs/burst-keeps-later-runs-from-merging.md). With it fixed, the first setting is back.

## What is left

- The sort is at 1.5 times its roofline, partly for the zstd that the merge no longer does.
- An event's head takes about 14 bytes in MinLZ. Packing the heads by column might save 6. In zstd, [a frame of their own](cost-of-runs.md) has since saved as much.
- Each node rewrites an expiring run for itself.
