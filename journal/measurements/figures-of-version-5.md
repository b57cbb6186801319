# The figures of cluster version 5

## Method

Every run is of commit e48fa161, or of the older commit that its row names. Each group of runs had a fresh VM with 32 cores of an AMD EPYC, ext4 and nothing else on it. Where two commits are compared, they took turns.
These are all the runs, in order. Steal is the share of the VM's time that its host gave to others: during the timed part for e48fa161, and during the whole run for the older commits, whose labs do not report it.

```sh
go build -o bin/ ./cmd/driftproof ./cmd/driftlab
bin/driftlab run scenarios/harborline.toml --tls
```

**Each commit ran under its own lab, so a ratio includes the lab's gain.** [ten-milliseconds](../ten-milliseconds.md) and [measuring](../measuring.md) give that gain apart.
No run broke a promise, left an event unconfirmed or lost a healthy lease. Times are in ms unless a cell says otherwise.

## The targets

| Target | Result | Figure |
| --- | --- | --- |
| `harborline` has a p99 of 10 ms | **Missed** | 17.2, 10.5 and 10.9 |
| That is 15 times lower than at 038032ff | Met | 31 to 32 times in each pair |
| Its readers keep their bounds of 20 ms | **Missed in one run of three** | Tails 31.6, 19.3 and 16.2; history 15.0 at most |
| `doors-fail` has no wait over 1 s | **Missed** | 7.2, 1.1 and 1.3 s |
| It has a p99 of 100 ms | **Missed in two runs of three** | 3,310, 141 and 90 |
| With UDP blocked, it has no wait over 2 s | **Missed** | 3.7, 3.8 and 3.5 s |
| `leader-dies`, `slow-nodes`, `doors-short`, `surge` and `region-dies` keep their bounds | Met, in one run each | [Below](#the-other-scenarios) |
| `zone-returns` keeps its bounds | **Missed** | A healthy worker waited 1.9 s, against 1. The feed's p99 was 15 s, against 5 |
| `thousand-nodes` keeps its bounds | **Missed** | A takeover took 14.0 s, against 13 |
| `three-zones` has a p50 of 8 ms | **Missed** | 11.1; see [where it waits](../where-zones-wait.md) |
| It has a p99 of 20 ms, and 330 bytes between zones for an event | Met, in one run | 18.2 ms and 304 bytes |
| `harborline-shared` takes half the CPU, with a p99 that is 1.5 times lower | Not measured at this commit | [Earlier](figures-before-version-5.md#on-one-machine) |
| A lone append is no slower | Not measured at this commit | [Earlier](../lone-append.md) |
| Gateways on four cores carry twice the rate | Not measured at this commit | [Earlier](../ten-milliseconds.md#result) |
| With 2,000 worker processes, the nodes use 1.5 times less CPU | Not measured at this commit | [Earlier](../spacing-rounds.md) |
| Ten times the rate of NATS and etcd, with a connection for each worker | Not measured at this commit | [Earlier](figures-before-version-5.md#beside-nats-and-etcd) |
| Python and TypeScript fleets pass a smaller `doors-fail` | Not measured at this commit | [Earlier](../last-waiters.md) |
| An overload ends in time with a quarter of the cores taken away | Not measured at this commit | [Earlier](../losing-a-door.md) |
| Round trips for an append, and one shard's rate at 80 ms | Not measured at this commit | Earlier: [round trips](../round-trips.md), [rate](../one-credit.md) |

This commit was not timed in turn with [the baseline](../baseline.md), 66848f54. The runs on separate machines have [their own entry](../fleet-on-separate-machines.md).

## `harborline`

| Commit | Steal, % | p50 | p99 | p99.9 | Longest | Hot shard's p99 | Tail p99 | History p99 | All shards held, s | Nodes' cores | Fleet's cores | Largest node, MiB | Bytes on disk for an event |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 038032ff | 1.2 | 104 | 535 | 825 | 3,009 | 230 | 415 | 5,734 | 10.8 | 14.5 | 11.9 | 1,517 | 71 |
| e48fa161 | 0.5 | 6.8 | 17.2 | 30.0 | 98 | 17.7 | 31.6 | 15.0 | 9.5 | 13.6 | 9.7 | 1,355 | 95 |
| 038032ff | 0.1 | 69 | 336 | 445 | 1,820 | 156 | 175 | 330 | 9.1 | 14.3 | 12.0 | 1,153 | 72 |
| e48fa161 | 0.1 | 5.5 | 10.5 | 13.7 | 36 | 10.7 | 19.3 | 9.2 | 8.7 | 13.1 | 9.4 | 1,329 | 96 |
| 038032ff | 0.0 | 64 | 349 | 541 | 1,973 | 198 | 224 | 211 | 9.0 | 14.5 | 11.9 | 1,173 | 72 |
| e48fa161 | 0.0 | 5.6 | 10.9 | 14.9 | 31 | 11.2 | 16.2 | 8.8 | 8.9 | 13.3 | 9.4 | 1,410 | 96 |

One figure is worse: a newly sealed event takes a third more disk, since it is [merged later](../merging-once.md). The nodes also wrote 751 to 765 bytes for an event, against 571 to 620.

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

## The other scenarios

Each ran once, though the targets ask for three runs. The waits are those of healthy workers.

| Scenario | Steal, % | p50 | p99 | Longest | Elections | Nodes' cores | Fleet's cores | Largest node, MiB | Also |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `three-zones` | 0.4 | 11.1 | 18.2 | 69 | 0 | 10.8 | 7.0 | 1,327 | The group's lag had a p99 of 53 |
| `region-dies` | 2.9 | 132 | 366 | 1,024 | 1 | 13.7 | 8.0 | 2,270 | The longest takeover was 12.1 s. The group's lag had a p50 of 400 and a p99 of 9,503 |
| `leader-dies` | 0.0 | 5.3 | 105 | 462 | 2 | 11.3 | 8.6 | 1,518 | The longest gap was 271 |
| `slow-nodes` | 0.0 | 4.1 | 45 | 244 | 2 | 7.7 | 2.5 | 629 | From 3 s into the worst fault, the p99 was 1.09 times the calm one |
| `doors-short` | 0.5 | 7.4 | 113 | 1,172 | 0 | 11.7 | 12.9 | 1,305 | |
| `zone-returns` | 0.4 | 39 | 345 | 1,892 | 0 | 12.9 | 12.9 | 2,060 | The longest takeover was 11.5 s. The feed's lag had a p99 of 14,975 |
| `surge` | 0.1 | 539 | 15,106 | 16,276 | 0 | 13.3 | 9.5 | 2,001 | It confirmed 966,000 of 1,200,000 events/s, and recovered after 14 s. The feed fell 40 s behind |
| `thousand-nodes` | 0.1 | 53 | 3,301 | 10,773 | 3 | 10.3 | 15.1 | 1,339 | The longest takeover was 14.0 s |
