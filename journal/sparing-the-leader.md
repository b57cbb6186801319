# Taking work off the leader

## Problem

In `harborline-shared` the leader used 3.8 to 4.5 cores, against a bound of 3. The figure moved by 0.7 between like runs. A follower's hiccup hides behind the
majority and the leader's does not, so its cores matter more than the others'.

A profile of one server, in cores: merging 0.93, sealing 0.52, the door 0.5, sending and receiving Raft's messages 0.5, switching threads 0.5, the log 0.3, applying 0.27,
reads 0.24, the tail 0.18. All three servers did nearly the same. The swing was how many of the 23 busy clients had happened to pick the leader's door.

Figures here are runs of 10 to 40 s on a 32-vCPU VM whose host was at times busy, so only pairs that ran in turn are compared.

## Merging

| Option | Saves a server | Why not, or what it costs |
| --- | --- | --- |
| MinLZ for level 1 | 0.3 | 98 bytes an event until the next merge, against a bound of 100 |
| MinLZ for level 1, only while merges are behind | Nothing at this load | Written and dropped: two servers' runs of one log would no longer be the same bytes |
| Level 1 merges only the index, and level 0 is zstd | 0.5, on paper | A new format, and sealing would take twice as long in a burst |
| Servers take turns, and copy each other's runs | 0.55, on paper | Every copy would come from one server's memory, and each server would take in 45 more bytes an event |
| **The leader copies a follower's run** (7fc2d49) | 0.8, the leader only | It takes in 68 more bytes an event. Two followers still merge apart |

[tail-latency](measurements/tail-latency.md) had turned the last one down, because one server's bad memory could spoil two copies. But a door's or the leader's memory can already
spoil all of them, and an archived run is one server's file anyway.

Repair could already copy a run, so the new part is knowing when to. The leader takes a run only if it has exactly the events of its own parts. One that has lost trimmed
events could rob a backup that is under way. It merges by itself when no follower answers, or when three groups wait. That last rule also spares the network at high rates,
where it is the limit.

One core merges about 535,000 events/s on this VM, not the million that we had written down. So a lasting backlog now gets a quarter of the cores for each level, not an eighth.

## Clients and readers

| Change | Leader's cores | All servers | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 3.95, 4.02 | 12.4, 11.7 | 3.7, 5.2 | 8.9, 12 |
| The leader copies merges | 3.77, 3.01 | 11.4, 11.4 | 3.3, 4.2 | 7.5, 9.9 |
| *Later:* and a busy door sends queries to a follower (60e6e13) | 3.70, 2.94, 3.69 | 11.0, 10.5, 11.2 | 2.7, 2.7, 3.1 | 5.6, 6.7, 7.5 |
| And clients keep to the followers' doors | 2.36, 2.34, 2.34 | 10.5, 10.2, 10.4 | 2.8, 2.8, 3.3 | 5.7, 5.0, 7.6 |

The last costs the median 0.15 ms, since no client is spared the hop to the leader any more. The tail never was. Two doors also make fewer bundles than three, and a leader that
dies takes no client's connection with it.

The trial left the leader out of the list of doors. That would move half of all clients after each election, and with a follower down it would put them all on the one server
that the majority needs. So a door only *names* the leader to a new client, and only while every server is well (c03bcc7). After an election the new leader keeps its clients.

## The client

Each append missed the cache on the public `Lease`, then on the core's, and its ack missed on both again. A miss takes 200 ns on this VM. They are now one object of 128 bytes, and a
frame of acks fetches its leases together (8232d87). At 2 to 2.4 million events/s, handling acks fell from 560 to 320 ns an event. With the leader's merges and more spare
arenas for the tail, the closed-loop peak went from 2.45 to 2.78 million/s, in two pairs of runs.

## What did not help

These were scratch builds, and are not kept.

| Tried | Result |
| --- | --- |
| The leader proposes only when its own write begins, for 1 ms at most | p99 5.9 and 5.8 ms against 5.2 and 5.5, and no less CPU |
| Bundles 1,200 µs apart | p99 6.5 and 5.8 |
| Raft's messages written by the goroutine that made them | An idle append 0.70 ms against 0.70; 3% less CPU under load |
| Waking the log's writer before the links | No change |

We had blamed an idle append's 0.7 ms on eight sleeping threads, and the third row shows that to be wrong. A trace of system calls and block requests shows the three servers' writes and
flushes queueing at the one disk: each sync takes 0.3 to 0.5 ms, where one alone takes 0.1. With the data in memory an append takes 0.41 ms, which is four wake-ups of another
process and cold caches after each.
