# Every fault at once, with and without enough cores

## Problem

`scenarios/mayhem.toml` had only been run on starved cores, and had never passed. One run lost 2,059 healthy leases for no
known reason, and in another the leader was replaced every second or two.

## Runs

All on a shared machine with a load average of 100 to 200. The scenario uses about 8 cores if it can have them.

| Cores allowed | Seeds | Result |
| --- | --- | --- |
| 32 | 1 to 4 | passed, with 23 elections each |
| 3 | 2, 3 | passed, with 22 and 23 elections |
| 2 | 1, 4 | every promise kept; 615 and 1,708 healthy leases lost; 12,000 to 15,000 of 20,000 events/s confirmed |
| 1 | 1 | 10,630 healthy leases lost: the workers themselves ran up to 6 s late, on leases of 5 s. See also Open |

Only the runs on 2 and 3 cores had the change to elections below. None had the change to the checker.

## The leases lost on two cores

- **1,516 were the checker's mistake.** A starved machine wrote its last status 2.1 s before a fault killed it. The checker
  allowed 2 s, found no cause, and blamed the service for all that the machine held. The 2,059 were one machine's share
  too, but that record is gone. The kill now counts as the cause, unless a shard moved before it.
- **The other 807** went in small batches, while their machines kept most of their shards. That fits recalls that ran out: a
  recalled lease is released only once its appends are answered, and behind an overloaded door that took longer than the
  lease. The record does not say why a lease was lost, so this is inferred. Those shards were moving anyway, and no event was stored twice.

## Needless elections

| Option | Verdict |
| --- | --- |
| A longer limit on silence | Slows every failover |
| Double it after any two elections close together | Also slows the third of three real failures |
| **Double it when a replaced leader speaks again within 2 s,** from the second time | Chosen |

In made-up time, 20 stalls of 700 ms, each of whoever leads, now cause at most 4 elections. A killed leader is still
replaced within 20 ms meanwhile, and five failures of 3 s in a row each within 320 ms (`churn_test.go`).

## Open

- Under starvation clients go back and forth between gateways: one machine's 40 workers moved about 1,000 times in a run.
  Each move sends their unanswered appends again, which adds to the load. Moves have no back-off of their own.
- A client whose door stays cut off from the servers after a long outage may wait 5 s before it tries another.
- `driftlab` gives a server 1 s after a `fail_sync` to exit. On one core an exit came later, and was reported as a violation.
