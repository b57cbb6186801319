# Storms: the targets that are missed, and the count of rules

## What bounds each target

| Target | Where it stands | What was tried, and what bounds the rest |
| --- | --- | --- |
| 32,000 workers on one core through a gateway's death, and 64,000 offered | In the simulation the first is met. The second is missed in three seeds of five | At 34,000, four of six seeds pass, and none at 48,000. Real fleets at that limit [can lose leases](accepting-last.md#what-is-left-and-what-it-costs) |
| Goodput within 95% of the best | 91 to 95% in the simulation, and 61% in `overload` | [The controllers](the-door-sets-the-pace.md#the-controllers) that we tried. In the simulation, small batches at capacity cost more. `overload` has 20 connections, so no pause applies. Its cause has not been shown |
| Takeovers within 13 s at three times capacity, with no election | Missed by about one seed in 30 | [Two commits in a row](one-rule-for-renewals.md#elections-and-takeovers-at-three-times-capacity) were made one. The elections that we traced were of a leader with a seventh of a core, which blamed its disk after 310 to 350 ms, or found itself slow |
| A start of 40,000 in 10 s | 9.9 to 10.7 s on 32 cores that the workers share, and 12.9 s in the simulation on eight | [A cheaper start](handshake-share.md). A worker costs the nodes 1.9 ms, which is 9.5 s of eight cores |
| `doors-fail` within 0.7 s | Missed | In a crowd, [an idle worker's first probe](one-rule-for-renewals.md#32000-workers-on-one-core) waits up to 0.6 s, and a path is silent 0.24 s later. With earlier probes, 34,000 workers collapsed in 12 of 12 runs |
| The same within 1.5 s without UDP | 0.9 s in the simulation, and missed on one machine | [Earlier standbys](one-rule-for-renewals.md#without-udp). The workers and their TLS fill that machine before any fault |
| `surge` and `zone-returns` | Missed | All five servers write to one disk. In one run of `zone-returns`, which was cut off before its report, that took 330 to 720 MB/s and was busy for 40 to 100% of each 5 s. Nothing has been tried with a disk for each |
| A new client beside a dead and a silent address | It waits | [Two revoked nodes](asking-before-the-key.md#the-rule) can say all that the two sound doors do, so no rule starts that client and keeps its key from them |

[The manual](../docs/reference/performance.md#during-failures) has the scenarios' figures.

Two trials had stopped failing on two cores, so we ran each four times on five. Both stay listed.

| Trial | Runs, and their steal | Verdict |
| --- | --- | --- |
| A region without gateways | 1.3 s with 2%, and 1.6, 1.8 and 2.1 s with over 50% | It once waited 2 to 3.5 s. It is better, but failed once, and we have not traced what changed |
| Readers over HTTP | 18 to 44% of the cores, with 14 to 59% | Steal hides CPU time, and no change explains the one run with 87%. So nothing shows that it is fixed |

## Rules and constants

The aim was fewer of both. **The client's sending has fewer, but the whole has more.** The constants are those declared at a package's top level, without enumerations, whatever they are for.

| | 0.6.0 (daddc1d4) | Now |
| --- | --- | --- |
| Rules by which a Go client holds an append back | 6: flight, send buffer, lingering, pacing, the pause after a refusal, the path's window | 5: credit, send buffer, gathering, the door's pause, the path's window |
| Means by which a renewal travels | 5 | The same 5, on one schedule |
| Rules for a door's new connections and workers | 3, all for handshakes | 3: the handshakes' share, accepting last, admission |
| Constants in `holder`, `chooser` and `driver` | 92 | 79 |
| In `dial` | 26 | 31 |
| In `door`, `upstream`, `bundler` and `pace` | 127 | 171 |
| **In all of those** | **245** | **281** |
| Their lines | 14,573 | 17,110 |
