# Many appends in one call

Over HTTP and gRPC each append was a call. A gateway spent 125 to 178 µs on an event, against 6 for the Go client. Calls can overtake
each other, so a shard had one append in flight, and got 300 a second. The target was a gateway's CPU for an event within three times
Go's, at a like batch size.

## The interface

| Option | Verdict |
| --- | --- |
| Speak the native protocol from each language | The cheapest, but it would freeze a private format. It also trusts a client never to give a number to other bytes |
| A stream with one append in each message | It keeps order, but each message still costs a frame, a wake-up and a write |
| Requests of many batches, as a call (`AppendMany`) and as a stream (`AppendStream`) | Chosen. One message type serves both, and JSON can use the first |

Replies come in order and list only the failures, so the usual reply is a few bytes. The price is that one slow storage set delays the
replies for a stream's other shards, though not their storing. A repeated batch is compared with what was stored, as for `Append`.

## The cost

`go run ./internal/web/bench -gateway` sends events of 200 B to 1,000 shards through one gateway, and reads that process's CPU time.
Other work kept the load average between 16 and 130 on 32 cores, and the door was rebuilt for storage sets between the first two rows,
which doubled Go's own figure. So only ratios within a run count, and the parser's own gain is not known apart from that change.

| `AppendStream` over Go | 1 event a batch, 50,000 a second | 1 event a batch, flat out | 100 events a batch |
| --- | --- | --- | --- |
| First version | 3.1 | 3.5 | 2.9 |
| With our own parser for the request (19% of the profile was the library's) | 2.0 | 2.1 | 1.9 |
| With one sender for the stream | 2.3 | 1.6 | 2.2 |
| The same, three more runs | 2.2 to 2.4 | 1.3 to 1.8 | 2.3 to 2.5 |

In those three runs Go took 5.7 to 6.7, 1.2 to 1.3 and 0.5 to 0.7 µs. At the paced rate about a sixth of the stream's cost is HTTP/2's writes.

| `AppendMany` over Go, 1,000 events a call, one call at a time | 1 event a batch | 100 events a batch |
| --- | --- | --- |
| gRPC | 1.9 to 2.8 | 3.5 to 4.5 |
| JSON, through protojson | 6.8 | 7.4 |
| JSON, with our own parser | 2.3 to 3.6 | 3.3 to 4.0 |

So the stream meets the target and single calls partly miss it. They ran at a quarter to an eighth of Go's rate, at which each event carries more of
the fixed costs. So we later added a Go sender that also waits for each round of 1,000 events. In two runs, at a load average of 160 to 280:

| `AppendMany` | 1 event a batch | 100 events a batch |
| --- | --- | --- |
| gRPC, over Go that waits for each round | 1.8 to 1.9 | 1.9 to 2.0 |
| JSON, over the same | 2.3 to 2.5 | 2.1 to 2.2 |
| gRPC, over Go that does not wait | 2.5 | 3.1 |
| JSON, over the same | 3.2 to 3.5 | 3.3 to 3.6 |

Waiting alone costs Go 1.4 to 1.7 times as much. So a single call is within the target beside a Go sender that behaves alike, and partly outside it beside
one that streams. No code changed for these figures.

Both parsers take only the usual spelling and leave the rest to the library, and fuzz tests compare them with it. The binary one also takes saves and
a block's parts: 1,000 parts cost 28 allocations in place of 4,014, and 0.69 of the time in one run. In JSON those are still left to the library.

## What was wrong at first

- Each batch was a sender of its own in the door. The door shares its memory among senders, so a flooding stream was never turned back, and
  shrank every connection's share. A stream is now one sender for each storage set.
- A request body is charged to the door's budget until its call ends, so 37 long streams would have used it up. A stream's message is now charged until it is answered.
- The server's read timeout covers a whole body. The code that moved the deadline failed silently behind a wrapper, so every stream broke after
  60 s. The clients hid that by reconnecting, and only counting the streams of a 68 s run showed it. A failure to move the deadline now fails the stream, and so the tests.

## Repeats while a node is paused

`TestAPythonFloodIsStoredOnceWhileNodesFail` sometimes stalled for 30 s or more on a very busy machine. A server was paused just after another
had restarted, and each door in turn waited in `Door.compare`. No run gave a wrong answer. Thirteen more runs of that code did not stall, so we built the case
directly: 1,000 batches are repeated at the restarted server, by a caller that gives up after 2 s, as the Python client does at first. Stack dumps and the code showed three faults.

- The restarted server lacks the events and asks the others. It waited 2 s for a silent one, and forgot that a second later. A caller that
  gave up first left no mark at all. Now a reader leaves a silent node after 0.5 s, and the node is asked last until it answers a probe.
- Readers queued for a place only if the server lacked the set. With its own copy merely behind, the 65th was refused, which counted against the healthy node.
  The rest then waited for the server's own copy, and took the places needed to ask another. Now they queue in this case too.
- The server's own copy may wait 2 s for a bundle from the paused peer. That remains, but readers no longer depend on it.

| With one node paused, at a load average of 40 or more on 32 cores | Before | Leaving a silent node | And queueing |
| --- | --- | --- | --- |
| The longest read and feed from a set of storage nodes, 3 pauses | 2.0 s | 0.51 s | |
| The repeats, with any election | 4.2 s in 7 of 9 pauses | 2.3 to 4.1 s in 3 | 1.3 to 1.4 s in 11 of 12, and less in the other |

We did not send one question to two nodes at once. An answer is written straight into the reader's page during its turn, so that would need a second page and turn.
A node at work sends a pulse every 250 ms, so a short limit on silence cuts off no slow read. If no other node can answer, the silent one still gets its 2 s.
These faults fit the stall of 30 s, but we never saw that one again, so it is not proven that they were its whole cause.
