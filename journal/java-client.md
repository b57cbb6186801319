# The Java client

Many likely users write Java. A worker written from the HTTP page took 105 lines, and skipped 5 of its 13 rules. This client
follows the design of [the Python one](python-client.md), and passes the same conformance suite. This entry has what differs in Java 17.

## The transport

Appends and renewals have since [moved to frames](java-frames.md).

The library had to be in Debian too, since CI cannot reach Maven Central.

| Option | Against |
| --- | --- |
| The JDK's `HttpClient` | It has no HTTP/2 without TLS except by an upgrade, which doors do not offer. In Java 17 it cannot be closed, and hides its connections, so a client could neither keep a standby nor pace its dials |
| HTTP/1.1 on plain sockets | Each long poll would need a connection, and appends could not be pipelined |
| grpc-java | It needs Netty and Guava, and its own reconnecting must be fought, as in Python |
| The native protocol | It is internal, and would need our compression and datagrams written again |
| An HTTP/2 of our own | HPACK and flow control are not our idea |
| **Netty's HTTP/2, with gRPC's five bytes of framing** | Chosen. It is eight jars, or 3 MB |

Only the last was built. Messages are generated by `protoc` at each build. Debian's Surefire has a version that Central lacks, and its Netty
is too old to recommend, so a profile of the one `pom.xml` switches three versions where Debian's packages are installed. **The other profile has never been run.**
Each version that it names was looked up, and exists.

## Threads

One Netty loop runs a client's connections and timers. One lock guards all state, and the program's threads take it too. An append is thus numbered
inside its call, with no hop to another thread, and the loop codes and encrypts outside the lock. Java 17 has no coroutines, so a `Scope` stands in for
asyncio's task: cancelling it withdraws its calls and timers, and none of its steps runs afterward.

- The program's code never runs on the loop. Blocking calls wait on private futures, and public ones are completed by one thread.
  A callback that joins a later future would wait for itself. A `ForkJoinPool` prevented that, but [added a thread for every other wait too](bugs/java-callbacks-run-together-late-and-backward.md).
  To refuse the join would break `acquireAsync(...).thenAccept(...)` with work inside. So the client's futures have the thread give way to a new one. That misses
  the result of `allOf`, so a thread that waits for any future also gives way, once its callback has taken a second or two.
- The readers of a JVM share 32 MiB for pushed pages, and a push drops its pages when it ends. With 16 MiB each, 24 readers that had stalled kept a heap of 408 MB, and now 71 to 79.
- `append` numbers its batch at once, even on an interrupted thread. The first version could be interrupted before that, and a `flush` then succeeded without the batch.
  `send` waits first, so an interrupt means that nothing was sent. Python's line of waiting calls is not needed, since a thread makes one call at a time.
- Replies are matched to requests by their order. An `OutOfMemoryError` that dropped one request or reply would shift all later answers, and Netty logs such an
  error and goes on. So it ends the stream or the session.
- A thrown exception is always a copy. Try-with-resources fails with "Self-suppression not permitted" if the body and `close` throw the same object.

A handler has a thread, as Java programs expect. We stopped 8,192 of them while another thread timed its appends, one run each:

| | Ten quiet cores | A machine at a load of 100 |
| --- | --- | --- |
| Starting them, with one starter or with eight | 4.1 s, or 4.2 | 8.3 s, or 7.8 and 15.7 |
| The longest append while all end at once | 1,128 and 1,390 ms | 1,381 to 2,641 ms |
| The same if each joins the one that ended before | 437 ms | 1,336 and 2,115 ms |
| And if a thread other than the loop wakes them | not run | 382 ms |

We had guessed that starting waits for the scheduler, so that more starters would help. They did not.

## The clock

`System.nanoTime` stands still while Linux is suspended, and Java 17 cannot read `CLOCK_BOOTTIME` without native code. `/proc/uptime` would cost a read of
a file for each append. So, [as in TypeScript](typescript-client.md#the-clock), the clock adds each forward jump of the wall clock. It misses a sleep only if the
wall clock is also set back before the client next reads it. This is tested with injected clocks, and not on a machine that really slept.

## Takeover without `flock`

[Takeover](takeover.md) needs the kernel's word that a process is dead. Java has no `flock`.

| Option | Why not |
| --- | --- |
| `FileChannel.lock` | It is a POSIX lock. Any code in the process that opens and closes the file drops it: a second client under another class loader, or a job that zips the folder. A successor would then end a living worker's session |
| That, and a process id | The id means nothing in another container |
| The `flock` program, as in TypeScript | Java cannot pass a descriptor to a child, so the child would hold the lock, and could be killed alone |
| JNA | It is a native dependency, for one call |
| **A Unix socket beside the file, on which the client listens** | Chosen |

The kernel refuses a connection to that socket only if nothing listens on its inode. A paused owner still listens, and a full backlog gives another error.
The socket has a path, so it is seen across network namespaces. The file's header also covers the socket's inode, so a copy or a restore of the socket proves nothing.
A socket also refuses between its `bind` and its `listen`, so the header, which is written later, is read before the test.

The other clients find a Java client's file unlocked. Its header differs from theirs, so they take it for no proof. The price is that nobody takes over across that border.

## Speed

The target was 300,000 events/s to 1,000 shards, with TLS and every answer checked. `bench/languages -flood` ran on ten cores, which the seven nodes shared,
with the data on tmpfs and payloads that do not compress. The machine's other cores were overloaded. Steal time was 0.6% in run 3 and 0.1% in run 4, and was not noted in the others.

| Thousands of events of 200 bytes a second | Run 1 | 2 | 3 | 4 | The client's µs for each | MB/s at 64 KiB | at 1 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A future for each append, whose number is checked, from a cold JVM | 462 | 483 | 375 | 535 | 6.4 to 9.8, with the JIT | 187 | 210 |
| `send` and `flush`, 1,000 shards | 985 | 1,338 | 874 | 1,155 | 1.3 to 1.8 | 288 | 366 |
| The same with a handler's thread for each | 739 | 895 | 604 | 982 | 1.5 to 2.4 | 209 | 274 |
| The same, one shard | 1,224 | 1,470 | 1,106 | 1,482 | 0.8 to 1.0 | 245 | 361 |
| A read | 514 | 1,105 | 861 | 1,278 | 0.7 to 1.1 | 131 | 195 |
| The feed | 258 | 288 | 206 | 302 | 2.2 to 5.1 | 92 | 120 |
| A group of 8 shares | 1,056 | 1,265 | 597 | 1,203 | 1.1 to 2.4 | 368 | 400 |
| One producer, with subjects | 346 | 349 | 300 | 406 | 1.5 to 1.7 | 129 | 160 |

The first version met the target, so the generated coders stayed. The one later change was pushed reads, as in Python. Run 1 and the large events
only asked for one page ahead, and pushing doubled a read.

The feed and the producer mostly wait, since each has one call under way. The feed's next request needs the last reply. A publish that overtakes another is put off for 25 ms
and may be refused, so more in flight would need a streaming call at the door. Shares and further producers get around both limits.

With 80 workers on four gateways, the longest wait was 46 ms when a gateway was killed, and 478 to 490 ms when one was paused or cut off (one run).
