# A client that breaks inside

## The problem

After a second with a full heap, a Java worker kept shards on which it stored nothing, or left its pool while `await` hung. Netty logs a task's error and goes on, a
`CompletableFuture` hides one, and a handler's thread had to allocate to say that it had ended. After a moment with no free file descriptor it neither went on nor failed. The rule is that whatever ends a
client's thread, loop or task, the client recovers, or fails loudly and stops renewing.

## Java

| Option | Against it |
| --- | --- |
| Advise `-XX:+ExitOnOutOfMemoryError` | It leaves the default broken, and covers no other error |
| End only the session or the read whose step failed, as before | Ending it allocates too, and the state that sessions share may be half changed |
| Notice a full heap by a soft reference that was cleared | Programs with soft caches clear them all in ordinary use |
| **One breaker for each client** | A spike that the client might have survived ends it. 32 of 40 spikes ended the worker, and after the other 8 every shard went on |

Every task, timer, listener and locked section trips the breaker if it throws an `Error`, which sets a field and wakes a thread, and allocates nothing. The loop runs no step after that, so it sends no renewal.
The thread waits up to 5 s for a free megabyte, and ends the leases and their appends in the usual way. It then fails every future and wakes every thread that is still waiting, from a register of its own, until that has worked. It also notices a loop whose thread has ended.

## The others

| Client | What could be lost | Now |
| --- | --- | --- |
| Python | The task that writes appends, and the one that settles them, had nobody to see them fail. A session's task that the program cancelled was ignored | The session ends, and the appends fail |
| Python, TypeScript | A search for a door that failed was never begun again | It is logged, and runs again after a second |
| TypeScript | A logger that threw kept a failed handler's shard from being released | Its failure becomes a warning of the process |
| Go | `runtime.Goexit` in a hook ended the goroutine that reads from the door, and all later hooks | The client fails |
| Go | A panic under the client's lock, on a handler's goroutine, waited for that lock in order to release the lease | The panic ends the process |

Python's rule at first ended healthy sessions. When the client leaves a door, gRPC raises `CancelledError` in a write that is still waiting, which looked like a cancelled task. So one paused door
failed both of two programs that were sending megabytes. The write now translates that error, as every read already did, and `test_leaving.py` tests it.

The suite breaks a client through the one piece of the program's code that all four call from most of their parts, the lease clock. It also takes a worker's file descriptors away while its connections are reset.
