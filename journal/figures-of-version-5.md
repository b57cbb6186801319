# The figures of cluster version 5

## Method

Every run is of commit e48fa161, or of the older commit that its row names. Each group of runs had a fresh VM with 32 cores of an AMD EPYC, ext4 and nothing else on it. Where two commits are compared, they took turns.
These are all the runs, in order. Steal is the share of the VM's time that its host gave to others: during the timed part for e48fa161, and during the whole run for the older commits, whose labs do not report it.

```sh
go build -o bin/ ./cmd/driftproof ./cmd/driftlab
bin/driftlab run scenarios/harborline.toml --tls
```

**Each commit ran under its own lab, so a ratio includes the lab's gain.** [ten-milliseconds](ten-milliseconds.md) and [measuring](measuring.md) give that gain apart.
No run broke a promise, left an event unconfirmed or lost a healthy lease. Times are in ms unless a cell says otherwise.

## `harborline`

| Commit | Steal, % | p50 | p99 | p99.9 | Longest | Hot shard's p99 | Tail p99 | History p99 | All shards held, s | Nodes' cores | Fleet's cores | Largest node, MiB | Bytes on disk for an event |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 038032ff | 1.2 | 104 | 535 | 825 | 3,009 | 230 | 415 | 5,734 | 10.8 | 14.5 | 11.9 | 1,517 | 71 |
| e48fa161 | 0.5 | 6.8 | 17.2 | 30.0 | 98 | 17.7 | 31.6 | 15.0 | 9.5 | 13.6 | 9.7 | 1,355 | 95 |
| 038032ff | 0.1 | 69 | 336 | 445 | 1,820 | 156 | 175 | 330 | 9.1 | 14.3 | 12.0 | 1,153 | 72 |
| e48fa161 | 0.1 | 5.5 | 10.5 | 13.7 | 36 | 10.7 | 19.3 | 9.2 | 8.7 | 13.1 | 9.4 | 1,329 | 96 |
| 038032ff | 0.0 | 64 | 349 | 541 | 1,973 | 198 | 224 | 211 | 9.0 | 14.5 | 11.9 | 1,173 | 72 |
| e48fa161 | 0.0 | 5.6 | 10.9 | 14.9 | 31 | 11.2 | 16.2 | 8.8 | 8.9 | 13.3 | 9.4 | 1,410 | 96 |

## `doors-fail`

| UDP | Steal, % | p50 | p99 | p99.9 | Longest | Generator's lag, p99 | Its longest | Nodes' cores | Fleet's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Open | 5.2 | 19 | 3,310 | 5,325 | 7,182 | 1,815 | 3,647 | 12.8 | 10.9 |
| Blocked | 1.8 | 229 | 2,036 | 3,162 | 3,699 | 1,135 | 2,058 | 13.8 | 13.1 |
| Open | 0.1 | 6.5 | 141 | 432 | 1,136 | 54 | 495 | 12.3 | 10.3 |
| Blocked | 0.1 | 102 | 897 | 1,286 | 3,763 | 484 | 1,131 | 13.8 | 13.2 |
| Open | 0.0 | 5.7 | 90 | 466 | 1,315 | 14 | 541 | 12.0 | 9.9 |
| Blocked | 0.0 | 89 | 993 | 1,585 | 3,525 | 515 | 1,215 | 13.8 | 13.3 |

A steal of 5% was enough to make the p99 over twenty times longer. The generator's lag, which counts in every wait, shows that the workers were then short of CPU too.
