# Readers that hurt writers, and a client that starved itself

## Problem

Ordinary use at a larger count took the service down: many feeds, many watchers, readers that stop reading, follows with short
deadlines. Each load below ran on three servers with two cores each, beside a probe that appends 1,000 times a second.

The machine had a load average of 60 to 140 on 32 cores, and each figure is one run. The calm p99 alone varied from 5 to 46 ms.
So the large differences are real, and a ratio near 2 proves nothing either way.

## Causes, and each change's gain

| Load | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 1,000 feeds that match nothing, 50,000 events/s | Feeds ran outside the read slots. Each woke at every entry, and took the state's lock for each stream | Turns, a cache of names, and paced looks | append p99 5,599 ms (calm 30), term 2 to 6, 12,686 events/s | 37 ms (calm 10, and 21 afterward); in a second run 52 ms (15, and 39 afterward); no election, 50,059/s |
| 100 feeds that catch up, 200,000 events/s | The same, and one page looked at a million items | Turns of 65,536 items | 2,262 ms (calm 16), term 2 to 5, 2 caught up | 30 ms (calm 42), no election, all caught up in 2.4 s |
| 10,000 watchers, 100 grants/s | One signal woke all at every grant | Topics: a name, a session's change, a session's end | 196 ms (calm 36) | 8.2 ms (calm 7.8) |
| 30 writers of 8-byte events | The queue to the tail counted compressed bytes | It counts unpacked weight, and so does the door. A read waits only for its own stream's last entry | the next read took 18.9 s | 0.16 s, but see below |
| 2,000 stuck gRPC follows | Each held a decoded and a coded page of 1 MiB | Pages start at 32 KiB and share a budget | 7,667 MiB, 337 ms (calm 6.5) | 344 MiB, 15 ms (calm 12) |
| 5,000 follows with a deadline of 250 ms | Abandoned polls stayed for 3 s, and filled the allowance that renewals shared | Withdrawal from client to server, and separate allowances | lease lost, 340 MiB | held, 110 MiB |
| 10,000 follows and an outage of 3 s | Past 8,192 unanswered calls the client sent nothing again, not even a refused call | Only sessions' requests count, and a refused call is always sent again | 8,249 delivered | all within 1 s |
| 40,000 follows | Polls took all 16,384 of the client's slots | Polls have their own | not run | all within 1 s; `Describe` takes 1 ms |
| 10,000 acquires and releases a second | Only the last command in the queue took more, so alternating kinds cost a round trip each | A request passes commands about other shards | p50 7,729 ms | 21 ms |
| 65,537 sessions closed at once | Each end searched the list of sessions | The list is compacted when half have ended | 9.1 s, and `Close` failed | 0.9 s |
| A hung bucket | A read kept its slot for three tries of 20 s | It gives up its turn while it waits; 64 may wait | not run | no read from memory failed in 60 s |
| A feed over long names | A name counted for 32 bytes | The coded size ends the page | | 2.4 MB |
| 65,536 keys with long names | The list outgrew a frame | Pages | | 189 ms |

The three changes for feeds were measured only together.

## Options

- **First come, first served, with the old slots.** It bounds the cores, but a read then waits behind a thousand feeds. Fair queueing by
  connection and kind costs a heap. The least number of slots fell from two to one, since two is all of a small server.
- **Pause a long page in the middle.** Every paused feed would hold a page and open runs. Ending the page needs nothing but its position.
- **One scan of the log for all idle feeds.** That is the right cost for tens of thousands of them. It needs a way to move a position
  without reading, so it was not built. Today idle feeds cost a share of the readers' cores, and lag when that is used up.
- **Wake the watchers of each shard when a session ends.** Ending a session is constant time on purpose. So a watcher also waits for its holder's end.
- **A new frame type to cancel.** A released door would hang up on it. An empty request with the same id gets a harmless refusal there.
- **Let a repeated call replace the first.** Released clients count replies, and would think themselves crowded for good. The copies share the work,
  and each gets a reply.
- **Refuse or close stuck gRPC readers when the budget is used up.** Then the stuck would stop the healthy. Small pages only slow them.

## On a quiet machine

The same loads, on an 8-core VM with nothing else on it, twice. The last three rows are harder loads, run once. The target is twice the calm p99.

| Load | The probe's p99, ms, and its calm value | Largest server |
| --- | --- | --- |
| 1,000 feeds that match nothing | 4.5 (2.8); 3.4 (2.4) | 116 MiB |
| 100 such feeds that catch up | 5.0 (3.0); 6.0 (2.9) | 419 MiB |
| 2,000 stuck gRPC follows | 3.0 (2.8); 1.9 (1.4) | 377 MiB |
| 10,000 watchers | 4.5 (2.8); 2.8 (1.9) | 109 MiB |
| 30 writers of 8-byte events, 16 million a second | 29 (2.2); 30 (2.8). Reads wait as long, and do not stop | 161 MiB |
| 100 feeds that each read everything, 4.8 million events/s in all | 9 to 25 (2.8) | 517 MiB |
| 20,000 abandoned follows a second | 24 to 73 (3.2) | 104 MiB |
| 200 native connections that ask for 40 pages each and read none | 82 (1.7) while they arrive, and then 1.6 | 537 MiB |

Feeds that match nothing now cost little, since a server turns every feed's prefix into ranges of ids, and asks no node if there are none.
The stuck native connections took 6.4 GiB on a busy machine, and 0.9 there once a door bounded the unread pages of all connections together.

## What is still wrong

- Writers of tiny events fill both cores, and the probe waits with them. A door takes only 65,536 such events at a time.
- The two loads that keep a core busy for readers miss the target. The cause is the garbage collector: on two cores it marks for 20 to 40 ms, two or three times a second, and appends wait meanwhile.
  A third thread for Go's scheduler did not help. A larger heap would make it rarer, at a cost in memory for every node, and was not tried.
