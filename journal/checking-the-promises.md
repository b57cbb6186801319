# Checking the promises through every client

## Problem

[The audit](../audit/PROMISES.md) vouches only for disks that have lost nothing. It does not publish, read or use subjects in Java, Python or TypeScript, and does not try takeovers or deleted inboxes.
Those are the newest parts. So a model that wrote none of the product listed the manual's promises, and checked a record of real processes against them.
Its harness needs root for network namespaces, and is not part of the project.

## Method

Each cluster has three zones, with TLS and keys: three or five servers, three gateways and a storage set. A router between the zones delays, drops, repeats and reorders IP packets.
Nodes' clocks run 9% fast and workers' 9% slow. The clients are Go with and without datagrams, Java, Python, TypeScript, HTTP and the command line. Each writes down what it sends and gets back, on the machine's true clock.
An event's bytes follow from its id, so every reader compares every byte. At the end each server is read by itself.

| Run | Faults |
| --- | --- |
| Zones | A zone is cut off, in one direction or both, or from one other. Packets are lost, and UDP is blocked. Nodes and workers are killed, paused or starved. Then comes a flood of appends, reads and dials |
| Disks and clocks | Servers and storage nodes come back on empty, old or damaged disks, also when the only other copy is away. Power cuts take back unsynced writes. Clocks freeze, step by +1 h or −20 s, or run at 0.1 or 3 times the speed |
| Epochs | Three recoveries in a row each lose 4 s of commits: all servers go back, most of a set goes back with them, or only a server that was cut off keeps its disk |

| Promise | What the record must show |
| --- | --- |
| 1 | Each confirmed append and publish is in the final stream, unless it overlapped what a recovery lost |
| 2 | No gaps. All servers, reads, follows and feeds agree, and a read has all that was confirmed before it |
| 3 | No token is granted twice or falls, also across recoveries. Nothing that is sent after a later grant is stored |
| 4 | 1 to 3 excuse no clock |
| 5 | `Held()` is never true after a later grant, unless a clock was outside the bound |
| 6 | Each append is stored once at most, has an outcome, and is absent if that says so |
| 7 | All of these hold on bad disks, and the cluster heals by itself. If all servers went back, nothing is answered before the vouch |
| 8 | No lease of 10 s is lost but to a recovery or a wild clock. One of 3 s is lost only if its zone is struck, or its process does not run for a second |
| Epochs | A reader that obeys `WRONG_CLUSTER` ends up with exactly the events that were kept, and gets it once for each recovery at most. Every lease ends |
| Pools, blocks, groups | Cursors copy a source or an inbox exactly once, and a group handles every event in order, also across recoveries |
| Inboxes, subjects | A producer's order and each subject's partition hold. A subject's reads are the stream's, filtered. A deletion that races with a first publish loses nothing, though another inbox takes its ids |
| Takeover | A successor gets a killed worker's lease of 10 minutes, and never a paused one's |

The checker is also given 26 doctored records, and must fail each for the right promise. It fails too if any kind of client is missing from a check.

## What it found

| Found by | Fault |
| --- | --- |
| The record | [A halting cluster answered reads, confirmed a publish, and told the operator to empty a good folder](bugs/halting-cluster-answers-reads-and-publishes.md) |
| The record | [A takeover did not happen](bugs/late-renewal-cancels-a-takeover.md) |
| Reading | A halting cluster would also have refused keys that only the lost log had |
| Reading | [A read waited for an end that a recovery had lost](bugs/read-waits-for-an-end-that-a-recovery-lost.md), in all four clients |

The first version of the checker missed the worst of these, since it excused every answer up to the vouch. It showed only as readers being refused too early.

At `9e578596`, which has these fixes, every promise held. The three runs had 46 faults and 87,600 confirmed appends, and took 253 s with the build. The recoveries lost 4,893 of those appends, as they were meant to.
Wild clocks made `Held()` overlap in 1,702 samples, and harmed no stream.

Several early alarms were the check's own. Four clusters at once on two cores' worth of time starved workers of leases of 3 s, and seem to have put off every takeover, since each pause of the leader adds 5 s.
An answer from before a recovery can also reach its worker after it, when a cut heals or a `Flush` returns.

Reading found nothing in the leaving of doors, the spacing of rounds, the log's read-ahead, expiring runs, the reuse of buffers or `inbox delete`. One edge stays: a block checks an inbox's partitions only when it is granted.
So if the inbox is made again with more of them, their events wait unread, with no error until the next handover.

## The last repeat

The checks ran again on the product of e48fa161, side by side and beside another load. The runs on disks and on epochs held. **The run on zones broke promise 8 once.**
A Go client without UDP lost a lease of 3 s, 2.7 s after its zone lost only its link to the leader's. That cut came 1.7 s after another had healed. The client's lease of 10 s survived, and every answer was right.
It was [traced and fixed later](bugs/client-without-udp-loses-a-short-lease-in-a-cut-off-zone.md).

The rolling upgrade's check also failed once, by its own fault. A killed worker may have stored one more event in a shard than it heard of, and a reused variable had disabled that allowance. Two shards had such an event, with the right bytes.

Of 211 scripts for earlier bugs, 207 passed. Three show stated limits. In the fourth, eight HTTP readers took 1.73 of a server's two cores, where two runs of slightly earlier commits had 0.94.

## Not covered

- Scale. A run has a few thousand events a second outside the flood, and lasts two minutes, so it seals and merges little.
- Backups, changes of members and sets, keys, the archive, upgrades and bare gRPC, which are left to the audit.
- Full or hung disks, real power cuts, and every figure of speed.
- A rollback of all servers that only a gateway knows of. The cluster runs until that gateway has reconnected.
- A clock that steps back under the Java, Python or TypeScript client, and a cloned worker.
