# Java sends datagrams

## The problem

With [frames](java-frames.md), an event from a Java worker cost a door 55 µs, against 21 for Go's datagrams and 35 for its frames. The target was 1.5 times Go's.

## The design

Go's rules for a path fill three files, because its path also finds doors and keeps leases with no connection. Java has a standby for that. So its path only runs beside the connection for frames, to the same address, and
ends with it. `frames/Path` has the rules, with no clock, thread or socket.

| Question | Chosen | Other options |
| --- | --- | --- |
| What follows a loss, a silence, a refusal by the network, or a door that stores nothing? | One thing: the unanswered appends take the connection, and the path is closed for a pause of 1 to 120 s | Go sends a datagram again, halves a window, and keeps a debt of failures. That spares a full door the costlier frames, and takes three more rules |
| How is a loss known? | From the door's bits for the slots, and a probe after 40 ms | A timeout alone would have each worker send again in every election |
| What keeps a shard's order? | The path is taken only while nothing is unanswered on the connection. A request that does not fit takes the unanswered ones along, and the client stays there for a second | Go decides for each lease |
| Appends of over 1 KB | The connection | Go's pieces [gained a door 8%](the-door-sets-the-pace.md#appends-that-span-datagrams) |
| Renewals | The connection. They bring each new pass, which replaces the path, so Java needs no notices, spares or exchanges | On the path they would save a door about 2 µs an event, by our estimate |
| Copies of replies | They are not refused, since what a reply says stays true | A window of seen numbers |

None of the other options was built for Java. The price is that a door whose socket overflows gets frames from these clients, as it did before. No run has put Java's datagrams into such an overload.

`TestRecordedDatagramsAreThoseOfToday` records an opening, requests and replies, which Java must seal and open alike. `PathTest` runs the rules against a door and a network in virtual time, with
loss, copies, reordering, and garbled replies that are sealed. The conformance rule `SmallAppendsGoAsDatagramsWhileThosePass` holds Go and Java to the same.

## What was measured

`bench/languages` gave one gateway 1,600 workers and 20,000 events/s, on a quiet machine of 32 cores. The commits took turns, and each cell lists every run. Two of the three runs of the earlier commit had not ended after 45 s, and were stopped.

| Client | The door's µs an event | The worker's | p99, ms | The door's MiB |
| --- | --- | --- | --- | --- |
| Go | 21.6, 20.4, 20.7 | 135, 126, 128 | 5.2, 4.9, 4.9 | 71 |
| Go, frames | 35.6, 39.8, 34.6 | 150, 152, 142 | 5.5, 5.5, 5.6 | 70 |
| Java before | 56.6 | 340 | 5.4 | 229 |
| **Java, datagrams** | **33.2, 33.4, 34.7** | 253, 257, 269 | **4.9, 4.9, 5.2** | 260 to 285 |
| Python | 54.7, 57.7, 53.2 | 492, 526, 477 | 8.8, 10.3, 14.4 | 261 |
| TypeScript | 55.1, 49.7, 52.3 | 304, 275, 278 | 9.8, 8.3, 8.8 | 242 to 253 |

That is 1.54 to 1.68 times Go's cost. Java's row also has the shared threads and the probes by frames, which a calm door does not notice.

**The rest.** Each client lists the doors every 15 to 30 s, over gRPC, and the door asks all servers for each list. In a profile of four gateways with 1,500 quiet clients, those calls and the standbys' probes took about 0.75 ms each.
The runs above were timed from the 17th second to the 25th, when the first lists come half as often again as later ones.

| Option | Verdict |
| --- | --- |
| Take the list from the welcome, and let the door close the idle gRPC connection | It would also save 120 KiB a client. But a renewal that would wait behind events goes that way, so an overload would begin with a handshake from every client |
| **List only after a new welcome, or after five minutes, and otherwise keep the connection open with a probe** | Chosen |

With 300 clients of one event a second, the old and the new ran side by side on four busy cores, once. An event cost the door 348 and 294 µs, and all connections stayed open. That is 54 µs a second for each client,
or about 4 µs an event at the load above, which would meet the target. **It has not been timed on a quiet machine.** One run with 1,000 clients in one JVM, on the four cores, had 27 µs beside Go's 28. It says little,
since its p99 was 107 ms beside Go's 9, and a late door takes its events in larger rounds.

With one gateway the standbys are at the servers, so no row has their probes. With several, those add about 2 µs an event, by the same profile. Python and TypeScript still list the doors every time.

**Probes by frames.** A late answer brought a probe over gRPC, so in an election each client made the costliest kind of call. It now goes as a frame unless a gRPC call is under way. With 600 clients, one pair of runs showed no difference beyond the noise.

## Silent gateways

`-faults` with 80 workers on four gateways, one run each, on four cores of a busy machine. The cells are the longest wait in ms.

| A gateway is | Go | Java | Python | TypeScript |
| --- | --- | --- | --- | --- |
| Killed | 115 | 74 | 135 | 57 |
| Cut off from its clients | 463 | 603 | 692 | 585 |
| Paused | 300 | 574 | 510 | 481 |
| Cut off from the leader | 432 | 516 | 591 | 528 |

## Thousands of clients

A client had seven or eight threads, so 5,000 did not fit under a common limit of 32,768. The first 16 clients of a JVM keep their own, and further ones share those. Each still has its own thread for callbacks, since that runs the program's code.
With 1,600 clients, that took the workers from 13,300 threads to 6,600, of which the benchmark's own are 1,600. The price is that a renewal can wait behind another client's handshake.
At first they also shared the thread that calls a program's `handlerThreads`, so a factory that blocked kept another client's handlers from starting. A client with such a factory now has its own.
They also share the watchdog, which ended a failed client's waits, and so could run the program's callbacks. One that blocked kept another failed client's waiters from ever being told, as `CrewTest` showed.
A failed client now gets a thread for that. The watchdog still does it if the JVM can start no thread, since otherwise nobody would be told at all. A spare thread for each client would cover that case too, but would undo much of the saving.

`bench/languages -kills` kills a gateway and the leader in turn, one every 30 s.

| Clients | Where | Result |
| --- | --- | --- |
| 1,200 at once | Four busy cores, with the nodes | **A lease was lost during the start.** A start takes the machine about 90 ms of CPU with a cold JVM, mostly for P-256, which JDK 17 computes in Java |
| 5,000, fifteen at a time | The same | **Leases were lost** in both runs: during the start in one, and at the first kill in the other. Timers were already 3 s late before the kill |
| 1,500, eight at a time | The same | Ten minutes and 20 kills, with no lease lost and every event right. The longest wait was 0.8 to 2.9 s after a gateway's kill, and 0.1 to 0.4 s after the leader's |

So 5,000 clients that start together have not been shown to keep their leases. That needs about 32 cores, and `go run ./bench/languages -processes 25 -each 200 -rate 2 -kills 10m java`.

The runs with 5,000 also showed that a client with under one event a second started a new thread for nearly every callback. One JVM had started 51,000, and about a quarter of its CPU had gone to threads that had ended. That thread now waits for 10 s, and not for 1.

## Catching up

**The target of twice Go's time is met only by a long read, if at all.** These are thousands of events a second, on four cores of a busy machine, where Go's own figures vary by half.

| Events | Go reads | Java reads | Go's feed | Java's feed |
| --- | --- | --- | --- | --- |
| 500,000 | 440 | 158 | 578 | 60 |
| 4 million | 553 | 302 | 929 | 254 |
| 2 million, before and after the change below, in turn | 423 | 435 | 573 | 231, 231, and then **317, 320** |

A feed has one page under way, so the server, the door, TLS and the parser take turns. The door decoded each event only to code it again, and now passes the streams on as they are. That serves Python and TypeScript too.

| Not built | Why |
| --- | --- |
| Asking for the next page before this one is handled | A reader that trims and goes on would get trimmed events. Only packed pages can be confirmed later |
| Packed pages, as Go has | Java would need decoders for MinLZ and for Huffman's codes, and a third connection |
| A door that reads ahead, and confirms, for its callers over gRPC | By the profile it would reach about half of Go's rate. It is the next thing to try |

A short read stays slow whatever is done, since the JVM is cold.

## What bounds each miss

None of these was measured again for 0.7.0, so the figures above stand.

| Target | Last figure | What bounds it |
| --- | --- | --- |
| A door's cost within 1.5 times Go's | 1.54 to 1.68 times | The calls that are left over gRPC: lists of doors, probes and renewals on the connection. Rarer lists should save 4 of the 13 µs, which is still unconfirmed |
| Catching up within twice Go's time | 1.8 to 9.6 times for a feed | One page is under way at a time, and a short read meets a cold JVM |
| 5,000 clients through ten minutes of kills | Shown for 1,500 | The test machine's cores. A start takes about 90 ms of CPU, so 5,000 need about 14 s of 32 cores, which is longer than a lease. The full run may thus still fail at its start |
