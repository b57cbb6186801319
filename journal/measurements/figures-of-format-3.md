# The figures of format 3

All runs are of 75d04a3, with TLS, on a 32-vCPU VM that ran nothing else, unless they say otherwise. The VM's memory was touched before the first run. *Steal* is the share of the VM's time that its host took,
sampled for 4 s of each run. [forty-thousand-connections](../forty-thousand-connections.md) tells of the tuning.

## Against earlier commits

The commits ran in turn, for 20 s each, and each built its own lab.

| `harborline-shared` | p50, ms | p99, ms | Nodes' cores | Steal, % |
| --- | --- | --- | --- | --- |
| 75d04a3 | 3.67, 3.37, 3.42 | 9.06, 8.08, 8.51 | 12.5, 11.8, 11.3 | 1.4, 0.1, 0.2 |
| 3835a9c | 6.94, 6.51, 6.91 | 13.1, 11.4, 14.7 | 10.9, 9.3, 9.9 | 0.3, 0.1, 0.1 |
| 59b2783 | 3.47, 3.37, 3.88 | 6.58, 6.21, 8.14 | 11.7, 11.5, 12.2 | 0.2, 0.1, 4.2 |
| [The baseline](../baseline.md) | 5.52, 4.83, 5.86 | 19.6, 13.2, 19.8 | 12.2, 12.5, 12.1 | 0.3, 0.1, 0.9 |

| Measure | 3835a9c | 75d04a3 | Median pair | Worst pair | Target |
| --- | --- | --- | --- | --- | --- |
| `harborline-shared`, p50 | above | | 1.9 times better | 1.9 | 2: **missed** |
| Its p99 | | | 1.4 | 1.4 | 2: **missed** |
| Its p99 against 59b2783 | | | 1.3 times worse | 1.4 | No worse: **missed.** The p50 is level |
| Its p99 against the baseline | | | 2.2 times better | 1.6 | |
| Its CPU | | | 1.15 times as much | 1.27 | 1.2: met at the median |
| `harborline`, p99, ms | 362, 454, 2,293 | 412, 429, 850 | 1.1 times better | 0.9 | 2: **missed** |
| `triple`, p99, ms | 1,679, 31.7, 51.6 | 21.7, 74.5, 17.2 | 3.0 | 0.4 | 3: **not shown** |
| Lone workers, p99, ms | 6.5, 5.6, 5.3 | 5.9, 5.6, 5.9 | level | 0.9 | No worse: met at the median |
| A lone worker's CPU, µs an event | 334, 308, 287 | 325, 307, 309 | level | 0.93 | Likewise |
| Three idle servers, cores | 0.101 to 0.106 | 0.104 to 0.106 | level | | Likewise |

- For `harborline`, 3835a9c was given today's generator and the fleet's huge pages. With its own lab it had 2,408 ms in one run, so **the fall from seconds is mostly the lab's.** The host was very busy in the third pair.
- In `triple`, steal was 19% in the release's first run and 23% in our second. Only the third pair was undisturbed.
- The last three rows are of 7355eff, in runs of 10 s. The idle clusters ran side by side, without TLS.
- In [the last trace](../events-in-the-log.md#against-the-release), appends that met no background work had a p99 of 5.7 ms. The target needs about 6.5, and we are 2 ms above that.
- With a p99 of at most 10 ms, we carried 1 million events/s, which is 3.2 times NATS's peak. **The target of 10 is missed.** That is one run of 7355eff, whose next step, 2 million, had 16.6 ms. Peak against peak it is 8.8.
- `slow-nodes` at 500,000 events/s had a lasting p99 no higher than its calm one of 54 ms, and two handovers. Its longest wait was 1,121 ms, against a bound of 300.

## Overload

One run each. None broke a promise, lost a healthy lease or left an event unconfirmed.

| Scenario | Cores | Result | Bounds |
| --- | --- | --- | --- |
| `doors-short` | 32 | Longest wait 4.2 s. Two seconds under 80% of the calm rate | Passed |
| `surge` | 32 | 857,000 events/s under overload, and no election. The backlog is gone after 19 s, but the p99 stays near 1 s | Recovery missed |
| `zone-returns` | 32 | Takeover 12.0 s, and no election. A healthy shard waits 2.0 s, and the feed lags by 43 s | Those two missed |
| `thousand-nodes` | 32 | **It collapsed** once the gateway was killed: about 59,000 of 200,000 events/s for the last 35 s, takeover 50 s, 6 elections for 3 killed leaders, and 139,601 suspensions of up to 34 s | Missed, and so is the 80% floor |
| `doors-short` | 16 | Keeps up, with no election. Longest wait 8.0 s | The wait missed |
| `zone-returns` | 16 | 493,000 events/s, and no election. Takeover 16.9 s. Three seconds in a row under 400,000 | Four missed, and the 80% floor |

The two runs on 16 cores ran at the same time, on the two halves of the VM. `surge` and `thousand-nodes` were not run on 16.

We did not find the cause of the collapse. The host took 1.7 cores on average during that run and the one before it. On a quiet host, a scratch build with another pacing rule had passed a run of 48 s, with a takeover of 12.7 s.
So the scenario is at the edge of this machine, and an overload can still feed on itself there.

## The other scenarios

One run each, of 74b61f6 or 7355eff. None broke a promise or lost a healthy lease. Those with a star were cut to 10 s.

| Outcome | Scenarios |
| --- | --- |
| Passed | `leader-slows`, `overload` (3.4 million events/s), `rebuild`, `rolling-deploy`, `service-stalls`, `year-ahead`, `one-feed`\*, `ten-million`\* |
| Passed, side by side on 6 or 7 cores each | `bad-clocks`, `bad-disks`, `mayhem`, `mayhem-sets`, `small`, `storage-crashes` |
| Passed, in 8 s at a slightly earlier commit | `process-per-worker`, with a p99 of 7.0 ms |
| Missed a p99 | `no-readers`\* (7.8 ms, against 5), `readers`\* (10, against 6.25), `large-events`\* (17.5, against 10), `paused-holders` (11 for healthy shards, against 10) |
| Missed another bound | `leader-dies` (longest wait 1,979 ms, against 1,000, with a gap of 267), `stampede` (p50 5.1 ms, against 5), `live-group`\* (lag 5.3 s, against 0.25) |
| Not run here | `soak`, `steady`, `backlog`, `five-million`, `separate-machines` and `gateways-lost`, which are long or need several machines |
