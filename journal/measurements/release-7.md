# The last runs of release 0.7.0

These are of commit bed45815, with TLS and a new seed each time.

## The question

Does `thousand-nodes` lose no healthy lease in ten runs, and do the other storms still end, after the last changes to how doors admit workers?
Each needs 32 cores that run nothing else, so we borrow one such VM.

## The storms

That VM's host was busier than we had hoped, and it had 24 GB of free disk. We stopped `thousand-nodes` early, since a run had already missed the target.

| Scenario | Steal, % | Healthy leases lost | Longest healthy wait, s | Longest takeover, s |
| --- | --- | --- | --- | --- |
| `doors-fail` | 1.4 | 0 | 1.0 | |
| `thousand-nodes` | 9.3 | 0 | 23 | 13.5 |
| `thousand-nodes` | 10.5 | **3** | 26 | 16.2 |
| `thousand-nodes` | 11.8 | 0 | 17 | 16.1 |

`zone-returns` gave no figure. Its five servers filled the VM's one disk, so one stopped, and another could not be read back. The lab called that a broken promise, and it has [since been traced](../three-unexplained-runs.md#zone-returns-on-a-disk-that-filled).

## On a quiet machine

One VM of 32 cores ran the first six one after another, on one disk. No run broke a promise or lost a healthy lease.

| Scenario | Steal, % | Result |
| --- | --- | --- |
| `harborline-steady` for 120 s, [with an archive](../keeping-up-with-the-archive.md#measured) | 0.1 | The p99 rose from 18 to 226 ms, and the group fell 49 s behind |
| `bad-clocks` | 0.0 | Every bound is kept. 53,411 stale writes were refused |
| `paused-holders` | 0.0 | Every bound is kept. 7,107 stale writes were refused |
| `a-year-old` | 0.1 | Every bound is kept. The wiped server was whole after 9.5 s |
| `harborline` | 0.3 | The p50 is 6.3 ms, and the p99 13.6 |
| `harborline` | 0.3 | The p50 is 6.8 ms, and **the p99 497,** with a longest wait of 1.5 s |

We kept too little of that last run to trace it. To see whether the latest changes had caused it, bdd339ba and bed45815 took turns on a new VM. It did not come back, so we have no cause.

| `harborline` | Steal, % | p50, ms | p99, ms | The nodes' µs for an event | The start, s |
| --- | --- | --- | --- | --- | --- |
| bdd339ba | 0.4, 0.0, 0.1 | 10.2, 6.5, 6.4 | 47.7, 15.6, 13.5 | 28.5, 26.7, 27.2 | 13.3, 10.2, 9.5 |
| bed45815 | 0.1, 0.1, 0.4 | 7.0, 6.5, 7.3 | 17.2, 14.2, 17.3 | 27.3, 27.1, 27.2 | 9.9, 10.0, 10.1 |

## Checks that were not finished

These ran on a machine whose host took about half of the cores, some commits before the last.

- **The reproductions of earlier bugs.** Of 387 that ran, 334 passed, some after their set-up was mended for the new defaults. 45 did not finish their set-up or ran out of time, four of them among the 89 losses and wrong answers, of which none showed.
  Eight showed a fault. Three of those are known stalls, three seem to meet a later default or message, and two judge an overload and need idle cores.
- **The planted bugs.** Only ten of 132 had their turn. Nine were caught, and the tests for one ran out of time.
