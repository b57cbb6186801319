# Python and TypeScript send frames

## The problem

Over gRPC, one event from either language cost a door about five times what one in Go's frames did, and its p99 was ten times Java's. [Java's entry](java-frames.md) has those runs and the design, which both
clients now follow: frames whenever there is a connection for them, and otherwise gRPC. Both replay the same recorded cases, and their parsers get every split, every flipped bit and 30,000 random bodies.

## What was measured

`bench/languages -processes 4 -each 60 -warm-up 6s -for 6s` gave one gateway 240 workers and 3,000 events/s. Nodes and workers shared four cores of a busy machine, so the door's fixed costs weigh far more
than in Java's runs, and tails say little. The old and new clients took turns, and each cell lists every run. Appends, renewals and notices moved together, and were not timed apart.

| Client | The door's µs an event | The worker's | p99, ms | The door's MiB |
| --- | --- | --- | --- | --- |
| Go, frames | 93, 87 | 189, 176 | 6.1, 5.0 | 42 |
| TypeScript before | 223, 225, 214 | 581, 639, 565 | 34, 52, 33 | 101 to 103 |
| **TypeScript, frames** | **90, 92, 93** | 368, 373, 393 | 15, 8.6, 9.1 | 64 to 67 |
| Python before | 188, 218, 214 | 649, 730, 725 | 476, 461, 57 | 109 to 116 |
| **Python, frames** | **90, 86, 79** | 566, 566, 548 | 13, 17, 14 | 68 |

So both now cost a door what Go's frames do at this load. The run with 1,600 workers on a quiet machine has not been repeated, and the sizing guide gives them Java's figure until it is.

`-flood 200` times one worker. The cells are events a second, and for the floods thousands of them.

| | One append at a time | One shard | 1,000 shards |
| --- | --- | --- | --- |
| TypeScript before | 607, 416, 809 | 497, 391, 404 | 250, 172, 173 |
| TypeScript, frames | 662, 544, 759 | 468, 478, 476 | 213, 216, 261 |
| Python before | 629, 358, 450 | 421, 229, 448 | 151, 171, 201 |
| Python, frames | 641, 567, 844 | 397, 422, 519 | 232, 355, 143 |

No difference there is beyond the noise. Python's last column is from the final comparison below.

## Python's flood on many shards

We had guessed that frames would be no slower, since they leave out gRPC's layers. But protobuf had coded each batch in C, and now Python codes it and matches its ack. Four requests in flight had also made events gather, and frames have no such limit.

| Rule | Thousands of events a second | gRPC in the same minutes |
| --- | --- | --- |
| Gather for 20 ms, and again once no lease is ready | 91 | 253 |
| Gather again after as many batches as there were ready leases | 314, 143, 86 | 269, 130, 178 |
| The same, with four requests in flight at most | 250 | 269 |
| End the last request at that count too | 154, 107, 93 | 151, 171, 201 |
| **And gather for 50 µs a ready lease, from 20 to 100 ms** | **232, 355, 143** | 151, 171, 201 |

The first rule never gathered again, since the program refilled the leases between two requests. The second had two steady states, one with about 16 events in a batch and one with under three, in which
coding took most of the time. The last rule would help gRPC as well. Its price is up to 100 ms of waiting, and only while over 64 leases are ready and the program uses up its slices of the event loop.

## Choices

| Question | Chosen | The alternative |
| --- | --- | --- |
| CRC-32C and XXH64, which neither runtime has | `crc-32` and `xxhash-wasm`, which need no compiler, and `google-crc32c` and `xxhash` | Our own, as Java has for XXH64. In Python that would be far too slow |
| WebAssembly loads asynchronously | It loads as a part of the dial, so a runtime without it stays on gRPC | A top-level `await` would fail the whole package there |
| A name with several addresses, in Python | They race to connect, and only the winner starts TLS | Racing whole handshakes would multiply them just when a door is slow |
| When to dial again after a failure | At the next append that goes over gRPC | Java has a timer, which also dials while nothing is sent |

`ReconnectingIsPaced` failed once for Python on a loaded machine, with 10 dials where 8 are allowed. Ten further runs had 6 to 8, and the old client 7 or 8, so the cause was found by reading and not seen again.
A dropped handshake for frames was followed at once by one for gRPC, and then by another for frames, until the watch gave the door up. Now a door that has dropped one must first answer a probe.

A save's sum covers its parts. Over gRPC both clients had made a part of each event, where the recorded frames have one for each run of a shard's events. A batch that was stored one way and repeated the other
could then have had two sums, so both ways now take their parts from one function.
