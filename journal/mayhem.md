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
| 1 | 1 | 10,630 healthy leases lost: the workers themselves ran up to 6 s late, on leases of 5 s. One late exit was misjudged (below) |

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

## Clients that go back and forth

Under starvation one machine's 40 workers moved between gateways about 1,000 times in a run. Each move sends the unanswered
appends again, which adds to the load. From its second move within 4 s, a client now stays 0.5 s, 1 s and then 2 s at each door.
The stay counts from the last move, so a door that fails later is left as soon as ever. This is tested in made-up time
(`internal/dial`); the starved runs have not been repeated.

## A door that stays cut off after a long outage

A search for a door with a leader slowed to one attempt in 5 s, and spent such a gap on each dead address and on the client's own door.

| Option | Verdict |
| --- | --- |
| Keep a spare connection, and probe it | Doubles the connections. A gateway that reaches no server cannot check the key, so in a full outage there is no spare to be had |
| **Gaps of 2 s at most, and none for a refused dial or the client's own door** | Chosen. A long outage brings up to 2.5 times the handshakes to other doors |

The move now comes within 2.5 s, and 2 s later for each other door that is also cut off. Since more clients are then
searching when an outage ends, a door that has a leader again gets the full 4 s for its backlog before it counts as stuck.

## A late exit after a failed sync

`driftlab` excused any exit until 1 s after a `fail_sync`, and none later. On one core the exit came later, and was reported as a
violation. The test was wrong both ways. An exit is now excused, at any time, only if the server's error names a failed sync.
