# The leader copies a follower's snapshot

## Problem

At 1.5 million events a second, 95% of the slowest 1% of appends fell in the leader's snapshots, which covered 11% of the time. An open snapshot takes the state's lock for each piece,
and apply must save every record that it changes. Those appends waited 22 ms for apply alone. With the events in the log, snapshots also come more often.

## Options

| Option | Against |
| --- | --- |
| Fewer snapshots | The log and a restart's replay grow. To leave the slowest 1%, they would have to be 11 times rarer |
| Copy whole chunks on a write, and encode them without the lock | Skewed traffic touches every chunk within milliseconds, so apply copies 130 MB, and memory doubles |
| Hand over leadership first | Each handover stops appends for longer than the snapshot slows them |
| **Copy a follower's file** | A follower with bad memory spoils two files. A server that catches up already takes that risk, and `verify` compares the live states |

Servers write the same bytes at the same index, and a commit does not wait for a follower's apply. So when a snapshot is due, the leader fetches the newest one of a follower,
provided that it has applied that far itself. If none is newer within 5 s, it writes its own. It also writes its own for a full disk or an erasure, which need one that reaches the present.

A first version went through the path that installs a snapshot for a lagging server. That syncs a folder in the goroutine that writes the log, which every append would wait for.

## Gain

`triple` with TLS on one 32-vCPU VM, in runs of 20 s, with a scratch build that traced appends.

| The leader's snapshot | p50, ms | p99, ms | p99 during snapshots | Cores that the host took |
| --- | --- | --- | --- | --- |
| Its own | 5.0 | 25.6 | 31.2 | 0.06 |
| A follower's | 9.1 | 144 | 19.3 | 1.8 |
| A follower's, on a later commit and another VM | 6.5 | 17.8 | 18.0 | 0.11 |

The second run was spoiled by its host, and none of its slowest appends fell in a snapshot. In the third, snapshots covered 10% of the time and 12% of the slowest appends.
