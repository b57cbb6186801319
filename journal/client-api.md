# The client's API and core

## Problem

Two users want opposite things. An application wants a blocking call in a goroutine for each shard,
with nothing to get wrong. The lab holds 500,000 leases in one process and cannot afford that. And the
simulation must run the same lease and append logic as both.

## Decisions

**One pure core under one lock.** `internal/holder` has every rule, and the root package only joins it
to a clock, a socket and channels. Taking the lock reads the boot clock and runs what is due, so
`Held()` cannot be staler than its call. A lock for each lease or session was not built: a connection's
window and outbox are shared anyway.

**Hooks at the bottom, `Work` on top.** Hooks never run inside a call that the application makes, since
it may hold a lock that a hook takes. They run on the goroutine that reads, which saves a hand-over for
each ack and makes a slow hook push back. The price is that they must not block.

**`Append` has no context.** A timeout invites a second call, which would store the events twice.
`Send` takes one because giving up there binds no number, and `Flush` can be called again safely.

**The core's time never goes back.** It adds each backward step to an offset, so a step suspends leases
and voids the renewals in flight, and delays none of the core's timers.

**Each retry of a renewal has a new number.** Resending the same one would have to count from its first
sending, and after an outage that extends nothing.

**One command at a time for each session.** Whatever is asked for meanwhile is merged into the next, up
to 4,096 shards. Pipelining would need out-of-order handling, and a change names only its shard: after
acquire, withdraw, acquire, nothing says which acquire a grant answers. So a name has one request at the
service at a time, and other callers in the session take turns locally. A lease thus also works as a
mutex between goroutines.

**Resending follows evidence, not a timer.** A door holds copies through a failover, so resending on a
timeout would multiply the load during an outage. A copy is sent again on a new connection, after a
refusal, or once the service has answered something else 3 s after it was sent.

## Speed

All on a shared machine (32 CPUs, load average 50 to 130), so rough. One lease, single events of 200
bytes, through `Send`.

| Step | Before | After | How measured |
| --- | --- | --- | --- |
| Appends within 20 µs share a reading of the boot clock, which is a system call and was 40% of `Send` | 1,655 to 2,050 ns | 1,046 to 1,320 ns | `BenchmarkSend`, one server in the process, three alternating runs |
| Pending appends lie in order in 32 KiB chunks, and slots are reused in order | 0.74 to 0.94 million/s | 1.19 to 1.37 million/s | three server processes and a gateway, six runs of 2 million each |

The first design had a free list of buffers for each power of two. It allocated nothing and took 126 ns
for an append and its ack in `BenchmarkAppendAndAck`, against 194 ns for chunks, so that benchmark alone
would have kept it. With a real connection its buffers were scattered and cold, and the profile showed
the time in the first stores to them. We had guessed at the window or the lock: a blocking profile put
the sender's waits for both at about a fifth of the run.

In one process, 2,000 clients connected and opened sessions in 0.3 to 0.5 s, with one goroutine and 12
to 14 KB each. They were then granted 500,000 shards in 1.1 to 1.3 s, at 360 bytes a lease. Closing them
left no goroutine.

## Found on the way

- A worker that was cut off could never stop, because its handlers wait in `Append` for an answer.
  `Work` now gives up after one lease, and reports those appends as unknown.
- A test expected a pool's count of held shards to be 0 as soon as the last session had closed, and once
  saw 4. The shards were free, but the count follows the sweep, which keeps the end of a session cheap.
  The test now asks each shard at once, and waits only for the count.

## When `Work` gives up

Appends wait out any outage, so a worker that is told to stop gives up after a lease without the cluster. The audit caught it returning nil with 14 outcomes unknown: the session had ended 26 ms before, and
that error, which `Work` takes as routine, hid the giving up. Looking for more of the kind showed that a worker cut off between two sessions never stopped, since only the newest session had the timer.

The timer now belongs to `Work` and covers every session with appends unanswered (3e924b1). If the cluster has just said that the session is over, it gets one more lease to settle them. Waiting for as long as
the cluster answers anything would have had no bound, because a cluster with no leader still answers stale reads.
