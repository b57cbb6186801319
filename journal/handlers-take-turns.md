# Renewals and sending come before handlers

## The problem

A TypeScript worker with a quarter of a core was dealt 1,024 shards, each with a backlog of events that took 2 ms. It lost its session four times in 75 s and
stored nothing. A Go worker like it once paused for 30 s. The cause is the same in all four clients: the client's own work stands in one queue with the
handlers, a round of that queue takes the number of shards times the cost of an event, and a renewal needs several rounds.

| Client | The queue |
| --- | --- |
| TypeScript, Python | The event loop. All handlers that had given way, or whose appends one reply had answered, or whose shards one update had granted, ran in one turn |
| Go | The scheduler's, which has no priorities. A goroutine that a timer or a socket wakes waits behind all that are ready. 1,024 events of 2 ms on a quarter of a core make a round of 8 s, and a few such steps in a row would explain the 30 s |
| Java | The kernel's. The loop gets an even share of a processor, which is a thousandth |

Go and Java kept their leases in that first trial, and so did Python, so we first took them to be sound. With a lease of 3 s, one core and 256 shards whose events take 15 ms,
all four lost the session. That is now the rule `BusyHandlersCostNoLease`.

## What each client does

Every call that returns to a handler, and the start of a handler, passes one queue. The client's own work never does.

| Client | How | What was set aside |
| --- | --- | --- |
| TypeScript | A slice of 2 ms wakes one waiter after another, each once the microtasks of the last are done | A check of the time on waking. A thousand promises that resolve together all find time left, since none has reached its handler yet |
| Python | A turn wakes twice as many as fitted into the last. One that finds the slice over keeps its place. All sessions and reads of a loop share the slice | One waiter for each turn, which costs a `select` for each. A slice for each read, which made a turn as long as 2 ms times the shares |
| Go | Two lanes for each processor. A caller takes one and passes it on at once. Every 5 ms a lane's holder first calls `Gosched`, so the lane stands still for one round | Permits that a handler holds while it works. Nothing says when it has blocked on its source. One lane, which would leave all handlers the share of one goroutine |
| Java | Two lanes for each processor, held until the next call. Only a thread that has used 1 ms of CPU queues, and only among more than eight handlers for each processor. The first in line frees the lane of one that waits or is in native code | Admitting handlers for as long as the loop is on time. The kernel favours a thread that has slept, so hundreds would be admitted before it was late. `Thread.yield` does not go to the back of any queue |

The options that were set aside were judged on paper. While others wait, a caller of the first three goes on for 0.1 ms, so that cheap sends do not switch for each event.

The Go queue at first failed the rule in one run of fifteen. If the holder of the client's lock had lost its processor, every handler that passed stopped at that lock, the lanes let all 256 through, and they
then ran together. With two workers on each core, `schedtrace` showed over 40 ready goroutines for more than a second in 3 of 8 runs of 25 s. A lane's holder now waits for that lock, and it showed in none of 8.

## Cost

Microseconds of the worker's CPU for an event, before and after, as the range of three alternate runs of the conformance drivers on four cores of a busy machine. In the last column each event is flushed and printed, and the runs are too short for Java to warm up.

| Client | One lease floods | 256 leases flood | 256 handlers wait for each event |
| --- | --- | --- | --- |
| Go | 1.0–1.1, 0.9–1.2 | 1.5–1.8, 1.8–1.9 | 27–30, 30–32 |
| Java | 2.1–2.2, 2.2–2.4 | 2.8–3.0, 2.9–3.0 | 148–160, 179–184 |
| Python | 1.7–2.1, 1.4–2.1 | 2.7–3.1, 2.8–3.1 | 56–59, 63–71 |
| TypeScript | 1.7–2.0, 1.7–2.3 | 3.6–4.2, 2.6–3.1 | 33–34, 42–45 |

The last column is up to 30% dearer. The likely cause is that the sender now runs between the handlers, and so makes more and smaller requests. In the first trial TypeScript now stores 8,682 events and Python 7,558, of the 9,375 that the CPU allows.
In one run of that trial each on a busy machine, Go went from 1,475 events and a longest pause of 11.8 s to 11,169 and 2.7 s. The pause of 30 s itself was not seen again.

## What is left

Later trials added [a turn for each event of a read](bugs/java-worker-loses-its-leases-while-it-loads-its-state.md), and [a rest in Python while a renewal is late](bugs/busy-python-consumer-loses-its-shares.md).

A client can order only what passes through it. Handlers that something else wakes together, such as one reply from their source, each run once before they queue. One step of a handler between two calls must still be short beside the lease.
