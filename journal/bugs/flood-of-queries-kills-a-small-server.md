# A flood of queries could still kill a server with little memory, and stall appends

## Found by

An independent test of keys and limits, run again after [the first bound](server-has-no-bound-on-unanswered-queries.md).

## How it showed

One session with 4,096 unacknowledged grants asked for its changes through six doors. The leader grew to 2.7 GiB, and another key's append waited for 12 s.
Under a cap of 1 GiB, 10,000 long polls a second on one connection killed two servers in turn.

## Cause

The bound counted queries, and did not know what the server could afford. And each query that only waited for its turn had a goroutine, with about 12 KiB.

## Fix

- A server takes only as many queries as half of its memory holds. `sys/ram` finds the least of the machine's memory, the cgroups' limits, `ulimit -d` and `GOMEMLIMIT`, when the server starts.
- Of one caller's requests for changes or lists, 64 each may wait for a turn. The others wait in a line without a goroutine, and are still all answered.

| Other way | Why not |
| --- | --- |
| Refuse a caller's large answers beyond a few hundred | A door asks again at each beat for a second, so the flood would grow tenfold. And a client with thousands of sessions is refused for no fault |
| Allow each session a few requests for its changes | It leaves lists and every other query as they were |
| Start only so many of a caller's queries of any kind | Reads that wait for a set that is down would hold up the caller's others |

All six nodes shared three cores in these single runs.

| Flood, for 20 s | The largest server, before and after | Another key's longest append, before and after |
| --- | --- | --- |
| 2,000 large answers a second at each of six doors, under a cap of 2 GiB | 1,570 and 370 MiB | 2.1 and 0.5 s |
| 6,000 a second at each | 464 MiB after | 0.6 s after |
| 10,000 long polls a second at one door, under a cap of 1 GiB | Two servers died, and 331 MiB | 23.5 s and 40 ms |

The leader still found itself slow under the flood of large answers, and handed over once.

## Cost

A server that may use under 6 GiB takes fewer waiting reads: 65,535 with 2 GiB. A large answer takes one more lock. A read of events that waits for its turn still has a goroutine, within the first bound.

## Test

`TestAFloodOfCallsForLargeAnswersKeepsFewGoroutines` and `TestAServerWithLittleMemoryTakesFewerQueries` in `internal/authority/replica`, and `TestTheLeastLimitCounts` in `internal/sys/ram`.
