# What the first fixes of version 7 cost

## The question

New clients now wait to learn what is revoked, service time needs another running clock, and Go's handlers take turns. On four cores, 40,000 clients
no longer started at all, and [the simulation](../storm-simulation.md) predicted a start two to three times as long. Does any of that show at full size?

## The method

One VM with 32 cores ran nothing else. Release 0.6.0, with [the mended lab](../mending-the-lab.md), and the new commit took turns, with TLS and a new seed for each run.

```sh
driftlab run scenarios/harborline.toml --tls --set seed=$RANDOM
```

| `harborline` | 0.6.0 | 5fa8d930 |
| --- | --- | --- |
| Steal, % | 1.2, 0.2, 0.1 | 0.1, 0.2, 0.5 |
| Start, s | 54.9, 43.5, 50.3 | 48.2, 42.6, 40.7 |
| p50, ms | 10.9, 7.6, 7.2 | 7.1, 8.1, 8.9 |
| p99, ms | 50.8, 16.6, 17.3 | 14.2, 21.8, 22.1 |
| The nodes' CPU for an event, µs | 27.7, 26.2, 25.7 | 25.9, 27.3, 27.8 |

| `leader-dies` | 0.6.0 | 86dc5fda |
| --- | --- | --- |
| Steal, % | 3.6, 0.3, 0.2 | 1.1, 0.9, 0.9 |
| Start, s | 53.1, 44.0, 46.0 | 48.8, 41.2, 48.4 |
| Longest wait, ms | 3,642, 419, 479 | 518, 503, 595 |

Every answer was right in all twelve runs, and no healthy lease was lost.

## What it shows

The start is no slower here, so the simulation's prediction does not hold with this many cores. It is still four to five times its target.
The waits overlap. Two of the three new runs of `harborline` were about 1 ms slower at the median than the two quiet old ones, and three runs cannot tell that from noise.

## Again, with no fallback in the revocation check

| `harborline` | 0.6.0 | e64dfcd8 |
| --- | --- | --- |
| Steal, % | 7.9, 0.2, 0.3 | 1.2, 0.4, 0.3 |
| Start, s | 53.1, 44.0, 46.1 | 52.8, 45.5, 42.9 |
| p50, ms | 37.2, 7.4, 7.2 | 9.0, 8.0, 7.6 |
| p99, ms | 267, 16.6, 14.4 | 23.5, 18.7, 16.2 |
| The nodes' CPU for an event, µs | 27.2, 27.1, 26.1 | 27.1, 27.3, 26.8 |

These six runs were right too, and lost no lease. Over both series, the quiet runs of 0.6.0 have medians of 7.2 to 7.6 ms, and the new ones of 7.1 to 8.9.
So the fixes may have cost about half a millisecond. Nobody has looked for where.
