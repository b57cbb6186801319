# The roofline of the event path

**Problem.** With events in the Raft log, three servers spent 21 µs of CPU on a 200-byte event, and each wrote over 300 bytes. The aim is 7 µs and half the bytes.
This is the least that the design with storage sets can cost, worked out before it was built.

The inputs are single-thread measurements on a busy 32-vCPU AMD EPYC VM with the lab's payloads (223 bytes on average, one an append). Like runs differed by up to a third.
Sums are arithmetic, not measurements. A nanosecond is about 3 cycles.

## For an event

| Node | Work | ns | Bytes sent | Bytes to disk |
| --- | --- | --- | --- | --- |
| Door | Parse, pack with MinLZ and Huffman codes, acknowledge | 610, and the client's socket | 3 × 85 to the set, 14 to the leader, 25 to the client | 0 |
| Each storage node | Checksum, log, index the head | 37 | 0 | 85 in the bundle log, 62 in a run |
| The node that sorts | Unpack, sort, zstd | 1,700 | 2 × 62 | |
| The node that checks | Unpack both, compare | about 750 (a read of the log, 370, and one of the run, 354) | 0 | |
| Each voter | Parse the head, fence, number | 83 to 105 | the leader, 6 to each follower | 6, and a tenth for snapshots |

Three servers and a door need **3.5 µs** and **154 bytes each**. Five need 0.3 µs more, since sorting is done once. TLS adds about 0.3 ns for each byte at each end, or 0.25 µs in all.

A head was 24 bytes. It is 6 once the token is a difference, a count of one and an empty cursor are implied, the size stays with the events, and the leader has dropped the
session's secret. With the secret it is 14, and with MinLZ alone a bundle has 21 more. Either would miss the target for bytes.

## For a round

A round is one bundle, from the door to its answer, on three servers.

| | Events in the log | Stored, then ordered | Riding with its heads |
| --- | --- | --- | --- |
| Messages | 8: door to leader, 2 appends, 2 replies, 2 commits, results | 14: also 3 bundles and 3 receipts | 8 |
| Syncs | 3 | 6 | 3 |
| Syncs in series | 1 | 2 | 1 |
| µs an event, 185 a round | 6.1 to 9.3 | 10.2 to 12.0 | |
| 500 a round | 3.2 to 4.0 | 5.0 to 5.6 | |
| 1,000 a round | 1.5 | 2.2 | |
| 2,000 a round | 0.9 to 1.3 | 1.2 to 1.8 | |

So a round costs about 2 ms of CPU whatever it holds, and **the design loses unless rounds grow**: at 185 events it would take 14 to 16 µs. For 7 µs a round needs about 700 events,
which at 500,000 events/s is one every 1.4 ms for the whole cluster. Syncs and Raft's messages are shared by all doors' bundles, but bundles and receipts are not, so many doors cost more.

## What limits a cluster

- One set: a node takes in 147 bytes an event, so 1.5 million events/s is 220 MB/s of network and of disk, and 2.5 cores of sorting shared among three nodes.
- The voters: apply is one thread at about 100 ns an append, or 10 million a second. At 5 million the leader takes in 70 MB/s and sends 30 MB/s to each follower.

## Do larger rounds hurt the p99?

Tried on the first version with storage sets, before any tuning: `harborline-shared` with TLS for 6 s, three runs of each in turn, on a 32-vCPU VM that ran nothing else.
Its host was busy: in five of the six runs the vCPUs waited 32 to 47 s in all, so the tails are mostly noise. Only `door/pace.go` differed.

| A door's bundles | p50, ms | p99, ms | Nodes' cores | µs an event |
| --- | --- | --- | --- | --- |
| At once if none is unanswered, else at least 0.75 ms apart | 8.4 to 12.5 | 59 to 246 | 11.9 to 12.3 | 24 |
| Always at least 2.25 ms apart | 6.9 to 11.6 | 31 to 156 | 11.2 to 11.3 | 22.5 |

Wider spacing showed no harm, but this does not settle the question. With a median wait near 9 ms the pace already spaces bundles about 3 ms apart, so rounds grew little.
**The first version is no cheaper than the released design**, and far above this roofline. The sums above leave out readers and clients' sockets. In a profile at 200,000 events/s
reads took a quarter of the servers' CPU, most of it to unpack whole bundles for a few events each. Events took 68 bytes at rest.
