# Java sends frames

## The problem

One event from a Java worker cost a door three to five times what one in a Go client's frame did.
The socket calls were a sixth of that. The rest was `net/http`, Connect and five goroutines for each request, which no tuning removes.

## What was measured

`bench/languages` now gives all clients one load: a client and a shard for each worker, TLS, rates that follow Zipf's law around a dozen events a second, and
one gateway. Each worker checks every number, and every stream is read back. Its costs include the gateway's fixed ones, such as its rounds with the leader.

These runs had 1,600 workers and 20,000 events/s, on a quiet machine of 32 cores. The commits took turns, and each cell lists every run. The first run of Python and TypeScript ran out of its time limit.

| Client | The door's µs an event | The worker's | p99, ms | The door's MiB |
| --- | --- | --- | --- | --- |
| Go, datagrams | 23.0, 19.7, 21.1 | 119, 110, 117 | 4.1, 4.1, 4.2 | 70 |
| Go, frames | 36.1, 36.3, 34.0 | 134, 134, 127 | 4.7, 4.7, 4.5 | 68 |
| Java before, over gRPC | 186, 172, 187 | 528, 392, 447 | 66, 49, 61 | 435 to 458 |
| **Java, frames** | **57.4, 53.8, 55.7** | 328, 300, 320 | **5.0, 4.5, 4.8** | 222 to 235 |
| Python | 189, 185 | 878, 904 | 59, 74 | 471 to 482 |
| TypeScript | 166, 178 | 512, 560 | 45, 52 | 441 |

The host took much time from the first and third runs of the earlier commit, and little from the second. So Java now costs a door under a third of what it did, and its p99 is within 1.25 times Go's.
**The target for the cost is missed:** it is 1.48 to 1.64 times that of Go's frames, and 2.5 to 2.7 times that of its datagrams. The rest was not profiled. We suspect the calls that are left over gRPC, and the
collector's work on the door's larger heap. Python and TypeScript cost about five times what Go's frames do, so they [got frames too](frames-in-python-and-typescript.md).

Each step was also measured by itself, with 240 workers and 3,000 events/s on four cores of a busy machine. Go's frames, beside them, show the noise.

| Java sends | The door's µs an event | Go's frames in the same minute | The worker's µs |
| --- | --- | --- | --- |
| All over gRPC | 178 | 103 | 859 |
| Appends as frames | 126, 136 | 89 | 425, 501 |
| Also renewals, with notices in place of polls | 104 | 79 | 427 |

We had guessed that renewals and polls, at two calls in 3 s, would cost 10 µs an event. A profile after the first step put 29% of the door in `net/http` and Connect, and 5% in growing
their stacks: about 45 µs an event, or 850 µs a call. So they moved too. What is left over gRPC is the list of doors, every 15 to 30 s, and the standby's probe.

With 80 workers on four gateways (`-faults`, one run), the longest wait was 317 ms when a gateway was killed, and 478 to 530 ms when one was paused or cut off.
One pair of floods (`-flood 200`) showed 8 to 32% fewer events a second with frames, and one append at a time was over twice as slow. But reads and publishes, which have not changed, fell by about 35 to 40% in the same
run, and the door's pacing had not landed. So that comparison is open.

## Where only HTTP/2 gets through

| Option | For and against |
| --- | --- |
| Frames only | A program behind an L7 balancer would stop working, and each failover would wait for a handshake |
| Frames only, with a gRPC stream as a tunnel for them | One format. But the door needs a new call that acts as a connection, with its own limits, and each failover needs a hello |
| A setting | Users would have to know, and the standby would need a second connection |
| **Frames whenever there is a connection for them, and otherwise gRPC** | Chosen, and the only one built |

That one rule covers a proxy, the first seconds at a standby, a handshake that hangs, a full door and every refusal: after an error frame the same batch goes over gRPC, whose
verdicts were handled already. So the frames have no spare handshakes, and no rules about strangers or keys. Acks are gathered into the reply that gRPC would give, so one sender reads both.

A hello has the key, and a proxy logs a request that it cannot parse. So the client does not try and see: it offers `driftproof/1` and `h2` in TLS, and sends a frame only if the
first is chosen. After `h2` it asks again in 5 to 10 minutes. The price is that a balancer which ends TLS, and would pass frames, gets gRPC. Without TLS it tries, with doubling pauses.

## Renewals

Renewals have their own connection so that they never wait behind events, and Java has no datagrams to fall back on.

| Option | Against |
| --- | --- |
| A second connection for frames | One more handshake and open file for each worker |
| Frames unless an append is late | An overload would send all renewals the costly way |
| Polls of 25 s in place of notices | Each quiet 5 s would then cost a ping |
| **Frames, unless 16 KiB are unanswered or the connection has brought no byte since the last renewal** | Chosen |

A notice only makes the session poll once, so changes are still applied in one place. A worker that has never appended at its door has no such connection, and costs what it did.

## What nearly went wrong

These were found by reading the door's code, before any run.

- **A save has a sum.** Go's frames leave it 0, and over gRPC the door computes it. A save that was stored by a frame and repeated over gRPC would have been found "unmarked",
  which ends the grant. So Java computes the door's sum, with 50 lines of XXH64, and the recorded cases come from the code that serves gRPC.
- **A door holds a frame's append for as long as its set is stopped,** where gRPC gives up after 10 s. So leases follow the welcome's slots at once, and a probe that says
  "held" lets a close give up.
- **A move would have taken two handshakes,** one for renewals and one for frames. The standby's connection now stays with the renewals if no event is left on it.

One was found by a run. Without the door's name in the welcome, the client took its connections for two doors', and sent a large append twice on a slow link.

## Keeping Go and Java alike

`TestRecordedFramesAreThoseOfToday` writes frames, and 600 random steps of Go's sender, and Java's tests replay them. Java's parser is also given every split of those frames,
every flipped bit, and 100,000 random bodies with right checksums. Java keeps its fixed window of 4 MiB, and does not shrink it while the door pauses it, as Go does.

## Catching up

This was profiled and not mended. `bench/languages -catch-up` ran on the four cores, once each, in thousands of events a second:

| | Go reads | Java reads | Go's feed | Java's feed |
| --- | --- | --- | --- | --- |
| 500,000 events | 1,207 | 321 | 923 | 226 |
| The same with ChaCha20 in place of AES-GCM | | 372 | | 151 |
| 4 million events | 746 | 523 | 1,253 | 349 |

A short read is slow because the JVM is cold. Its compilers take 60% of the CPU, and the largest single item is GHASH before its intrinsic is in use. Another cipher is no cure.
A warm read came within twice Go's time. The feed does not, since it has one page under way, so that the server, the door, TLS and the parser take turns. Go's feed is pushed packed pages, and has
early ones confirmed. Java needs the same, which needs requests in frames on a connection for reads.
