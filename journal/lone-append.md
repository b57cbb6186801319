# Why a lone append had become slower

## Problem

One blocking `Append` on an idle cluster took 4 to 24% longer than in 038032ff, and [nobody knew why](spacing-rounds.md).

## Method

Several clusters ran at once, and their clients took turns of 40 to 200 appends, through each kind of door, back to back and 3 ms apart. Two clusters of the *same* program differ by up to 6%
back to back and 13% with pauses, so bisecting could show nothing. We traced instead. `perf record` on `raw_syscalls` and `sched_waking` gave each append's calls and wake-ups, and the median time of each call since the client's first.

With data in memory, an append takes about 500 µs, and is little but wake-ups. Each costs the waker 20 to 30 µs on this VM, and the woken thread starts 40 to 60 µs later. A send on loopback includes one.

| Through a gateway, traced; µs after the client's send | 038032ff | With the first three changes below |
| --- | --- | --- |
| The leader has the bundle | 190 | 202 |
| It has sent the entry to both followers | 356 | 312 |
| It has the first acknowledgement | 559 | 507 |
| **The gateway has the result** | **730** | **731** |

So the way out had become quicker, and the way back slower. Since the receiving goroutine sends Raft's messages itself, it told both followers of the commit before the entry was applied.
The applying goroutine had been woken first, but was queued on the same thread.

## Changes

Each cell compares medians with the row before, through the leader, a follower and a gateway, back to back, on ten cores with data in memory.

| Change | By itself |
| --- | --- |
| A door's UDP port is watched only for arrivals. It had reported room after each reply, which cost the poller one more round | -4, +3, -2% |
| Messages go before any goroutine is woken. The writer is woken last, and so runs next on this thread | -2, +1, -5% |
| The witness, if on tmpfs, is written without telling the runtime, which would wake its monitor thread | 0, -4, 0% |
| **A message that only tells of a commit waits until the apply has ended,** or until any other input | **-8, -16, -11%** |

Only the last is clearly beyond the noise. The result, on 32 cores with ext4, with two clusters of each program:

| Median, µs | 038032ff | Now |
| --- | --- | --- |
| At the leader, back to back | 1,132, 1,176 | 1,149, 1,133 |
| The same, 3 ms apart | 1,454, 1,447 | 1,462, 1,321 |
| At a follower | 1,326, 1,291 | 1,152, 1,232 |
| The same, 3 ms apart | 1,552, 1,547 | 1,547, 1,379 |
| At a gateway | 1,151, 1,179 | 1,164, 1,180 |
| The same, 3 ms apart | 1,501, 1,465 | 1,475, 1,436 |

That is 0.91 to 1.01 of the release's time. With data in memory it is 0.82 to 0.92 back to back, and 0.96 to 1.09 with pauses.

## What failed, and what is left

- After a pause, an append as a datagram takes up to 90 µs longer than one over TCP without TLS. We blamed the client's socket, for which Go's poller also reports room after each send.
  Watching it through a second epoll set removed that wake-up, and gained nothing. The cause is not known.
- Applying on the receiver's goroutine would save about 30 µs more. A long apply would then hold up heartbeats, so we did not try it.
