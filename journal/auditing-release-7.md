# Auditing release 0.7.0

## Problem

[The audit](../audit/README.md) ran Java, Python and TypeScript only as workers. It had no `ReadInbox`, no worker's state and no rule that waits, which are the newest ways to lose an event.
Its upgrade had only Go clients and an empty archive, and its flood came only after the faults. [An earlier check](checking-the-promises.md) covered some of that, but needed root, and could not be kept.

## Options

| Option | Verdict |
| --- | --- |
| A second harness | No. The audit has the faults, the record and the checker |
| Record each event that a copier handles | It needs a new check in four languages, and says nothing of what was stored |
| **Let the copy tell** | Chosen. Each copied event ends with its number in the inbox, or with the state's count. One read of the copy shows a skip, a repeat or a wrong state, and the check of subjects shows a lost publish |
| Write 4 GiB so that a run is archived | Too slow. An erasure cuts every window, so the audit begins one every few seconds. That also rewrites the objects that retention has trimmed |
| Use the earlier release's own audit as its Go clients | It has no relay. This audit is built on the earlier package instead, without its one file that needs 0.7.0 |

## Runs

Each had four cores of a machine that lost up to 60% of its time to its host, so the load was only 800 to 1,800 events a second. No check failed in these.

| Run | Seed | Commit | Faults on the servers and the set | Appends | Time |
| --- | --- | --- | --- | --- | --- |
| `upgrade`, as the changelog says | 2 | bdd339ba | Midway: an old disk, an empty disk, a kill and a transfer | 36,926 | 286 s |
| `upgrade`, with kills | 7 | 7c2a45de | Four rounds midway, out of a vouch, replacements, blackouts, damage and wild clocks | 44,306 | 642 s |
| `faults` | 11 | b7033e0b | A vouch, an erasure, rolling wipes, and a set that is drained, down or replaced. Both kinds of backup | 29,510 | 384 s |
| The overload alone, with five servers | 13 | d82a2950 | Those of processes, for 30 s | 14,960 | 246 s |
| `faults` | 21 | 44882df6 | Its own | 21,404 | 367 s |

## Planted bugs

One build ignored the workers' snapshots in retention, and never compared running checksums. `relay` then failed in 48 cases, `inbox-durable` in 72, and `inbox-forged` in 5 of 18.
The other forged events were among a producer's first 16 or its last, which have checksums of their own.

## What was found

The record showed no broken promise. Reading found one loss, where a seek meets a rule that waits: a cursor past the end of its partition counted as handled, so the age limit deleted the block's backlog.
`TestACursorPastTheEndLetsNoAgeLimitDelete` has it. If the partition grows past such a number before any worker sees it, it still passes for a seek forward.

Reading [the change that accepts new clients last](accepting-last.md) found two stalls, which the audit's runs had passed over:

- One gateway that was 1.5 s late for 5 s closed all doors of an idle cluster to new workers for 25 s, and for good if a follower's clock was frozen. Both are fixed.
- With a server and a gateway on one core, beside a flood of appends and 1,000 new clients, a worker without UDP had its connections reset. It lost a lease of 10 s in two runs of three.
  It kept it in three of three just before that change, and in two of two with 0.6.0. The audit's flood has only 32 such clients. A door now rests only while the cluster is full.

Reading found nothing in the comparing of repeats, the frames of Python and TypeScript, Java's datagrams, the record's slots, locators, patches or the export.

## The data of earlier releases

`TestTheDataOfEveryReleaseOpensWhole` reads every number and byte from each server, and has `verify` compare the storage nodes. But it compares no event's token or time, and its clusters have no inbox, subject or block.
So real clusters of 0.5.0 and 0.6.0 were given those. Their feeds, whole and by subject, were the same in every field before the upgrade, after `upgrade finish`, and after an erasure and a restart.
A named producer of 0.6.0 could replay and resume, and one of 0.5.0 only resume, as the changelog says.

## Wrong guesses

- All clients of both releases at once seemed to fit four cores. With about 60 processes the status stayed degraded for a minute, and the run gave up. That was put down to the CPU, since it has not come back with half the clients, but it was not traced.
- Two runs with seed 32468 gave up when the bucket and its objects came and went. It looked like a loss, and then like a slow start of the store. But a second SeaweedFS, in another network namespace, had the same ports, and so replaced
  the first one's sockets in `/tmp`. The script now picks its ports. One of those runs also took a session's end during a snapshot for a failure, which `relay` now excuses like a lost lease.
- A fixed time for the faults seemed enough. On busy cores a round took 15 s, so some chosen faults never came. `--each` ends the faults only when all have.

## Not covered

[The list](../audit/PROMISES.md) has it promise by promise. Above all, a run has no crowd, so no door paces its clients and no Go worker does without a connection. It has too few runs for a locator or a patch, and no real power cut.
