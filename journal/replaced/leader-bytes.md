# The leader's outgoing bytes

A bare Raft group on separate machines ordered 2.5 million headers a second, but only 255,000 raw events: one connection
carried about 60 MB/s. An event is about 117 bytes in the log, so at 500,000/s a leader of five sends 232 MB/s.

Three ways were built. Commit `07a9544` has them all, switched by `EXPERIMENT_` variables.

| Way | The leader sends a follower |
| --- | --- |
| One connection | Every bundle |
| Four connections | Every bundle, in chunks on each in turn |
| Spread | The SHA-256 of each large bundle. The door has sent the bytes to every server |

## On separate machines

Separate 8-core VMs whose traffic goes through tunnels, with processors that vary by up to a factor of 2. 500,000 events/s
over 48 connections for 10 s, one run each. All kept up. The runs marked * are of a later commit, with smaller bundles.

| Servers | Payload | Way | Leader's MB/s out | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 3 | scans | one | 116 | 12.2 | 25.5 |
| 3 | scans | four | 117 | 10.8 | 20.7 |
| 3 | scans | spread | 4 | 10.5 | 19.2 |
| 5 | scans | one | 232 | 14.1 | 25.5 |
| 5 | scans | four | 232 | 13.3 | 22.8 |
| 5 | scans | spread | 8 | 12.2 | 22.0 |
| 3 | random | four | 228 | 18.4 | 394 |
| 3 | random | spread* | 6 | 14.1 | 478 |
| 5 | random | four | 489 | 126 | 2,195 |
| 5 | random | spread* | 15 | 20.7 | 844 |

These VMs were faster than the earlier ones: one idle connection carried 71 MB/s between one pair, a leader's carried 126 MB/s
under load, and a machine sent 640 MB/s over eight. So at this rate the differences are small, and single runs cannot rank the
last two ways. The long tails with random payloads were not traced.

## At the limit

Network namespaces on one shared machine, with each server's link capped at 12 MB/s each way. Confirmed events/s under overload:

| Servers | Payload | Leader replicates | Spread |
| --- | --- | --- | --- |
| 3 | scans | 61,000 | 103,000 |
| 5 | scans | 30,000 | 103,000 |
| 3 | random | 25,000 | 40,000 |
| 5 | random | 13,000 | 21,000 and 36,000; the first had an election |

With each of the servers' connections also capped at 3 MB/s, and 70,000/s offered:

| Servers | One | Four | Spread |
| --- | --- | --- | --- |
| 3 | 27,000 | 52,000 | all |
| 5 | 27,000 | 27,000 | all |

More connections lift the limit of a connection, but not that of the machine. Spreading makes the limit independent of the number of
servers, and moves the sending to gateways, of which there can be more. It costs a SHA-256 of each bundle on every server, and a
write for each follower. On loopback that buys nothing, and its cost was lost in the noise of a shared machine. There a door spreads
only one entry in 16, so that every test runs the path.

**Kept: spreading, and four connections for what the leader must still send.** Only the single connection lost. They later became
[eight, taken by load](../measurements/slow-paths.md).

## What went wrong

- **Asking at once for a missing copy.** It needed no timer. But a follower whose link was nearly full then got two bundles in three
  twice, and stayed full: 58,000/s of 75,000. It now asks once nothing has moved for about 45 ms, and only about that door.
- **Abridging again what Raft sent again.** Two followers were still catching up after a minute. The likely loop was drop, resend, ask,
  drop. Resends now go whole, and it has not recurred.
- **Remembering 32 MiB.** At 1.5 million/s that is 0.2 s. After a hiccup the leader had forgotten its backlog and sent it whole, on top
  of the doors' copies. Followers took in 250 MB/s for 170 MB/s of log, and the rate stayed at 1.24 million/s. It now remembers 2 s.
- **Removing the four connections.** Spreading does not help a follower that is far behind. A rebooted server was still about 10 s behind,
  at 58 MB/s of log, when a partition made it part of the only majority, and appends stopped for 8.4 s. With four connections, and on
  other VMs, the same run's longest gap was 69 ms.
