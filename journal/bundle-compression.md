# Bundle size and compression

A door compresses a bundle's events once, and they stay compressed in the network and the log. Every server unpacks them once. On a fast
network CPU is the limit, and on a slow one bytes are. Commit `07a9544` has zstd, no compression and the window behind `EXPERIMENT_` variables.

## The codecs alone

The lab's scan records, 225 bytes each, on one core of a shared machine, best of three. Each cell has bytes an event, and nanoseconds an
event to compress and to unpack. The dictionaries had 16 KiB and were trained on the same kind of record. An append's head, about 20 bytes, is extra.

| Events in a bundle | MinLZ fastest | MinLZ balanced | S2, dictionary | zstd fastest | zstd, dictionary |
| --- | --- | --- | --- | --- | --- |
| 2 | 174; 422, 116 | 185; 585, 97 | 117; 1,274, 376 | 145; 4,669, 2,074 | 82; 5,242, 819 |
| 8 | 126; 633, 203 | 123; 640, 139 | 113; 825, 296 | 93; 2,512, 865 | 71; 3,493, 660 |
| 32 | 107; 394, 165 | 104; 655, 166 | 108; 690, 279 | 69; 1,306, 445 | 67; 2,052, 582 |
| 128 | 99; 522, 194 | 97; 953, 213 | 104; 837, 368 | 62; 1,537, 306 | 64; 1,505, 546 |
| 512 | 96; 413, 148 | 90; 754, 172 | 100; 572, 257 | 61; 1,248, 269 | 62; 1,301, 478 |
| 2,048 | 94; 435, 150 | 87; 801, 179 | 99; 518, 255 | 61; 1,175, 257 | 61; 1,162, 456 |

A dictionary helps only below 32 events, where there are few bytes to save. It would have to be trained, replicated and kept for ever, so it was
measured here and not built into the door. Past 512 events (about the 128 KiB at which a bundle leaves), size gains nothing.

## In the system

Separate 8-core VMs whose traffic goes through tunnels, with processors that vary by up to a factor of 2. 500,000 events/s, one run each.

| Servers | Codec | Small bundles unanswered | MB/s into a server | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 3 | MinLZ | 2 | 58 | 10.5 | 19.2 |
| 3 | MinLZ | 4 | 59 | 10.5 | 19.5 |
| 3 | zstd | 2 | 41 | 9.9 | 16.4 |
| 5 | MinLZ | 2 | 58 | 12.2 | 22.0 |
| 5 | MinLZ | 6 | 60 | 12.4 | 24.0 |
| 5 | zstd | 2 | 41 | 11.1 | 19.5 |

No compression was tried only in network namespaces with links of 12 MB/s. They carried 40,000 events/s without, 103,000 with MinLZ, and all
130,000 that were offered with zstd.

Smaller bundles do not shorten the wait, and too many lengthen it. With a bundle every 0.5 ms from each of 12 gateways, 1.5 million events/s made
350,000 entries in a run, and the p99 of three runs was 244 to 535 ms. With at most three such bundles unanswered it made 105,000, and 126 to 231 ms.

## Choice

**MinLZ stays.** zstd wins where the network is slow: 30% fewer bytes, and 2 to 3 ms off the p99 here. But it takes about 0.8 µs more an event at the door
and 0.1 µs on each server, which at 2.5 million events/s is three more cores on a machine that has none to spare. The bundle has a codec byte, so a door
could later choose zstd by itself when its link backs up.
