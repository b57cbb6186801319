# What breaks first at 100 times Harborline

On paper: 50 million events/s, 200 million shards, 4 million workers. The costs are those measured in `speed.md`,
`state-layout.md` and `history-store.md`, rounded.

| Resource | Cost | One group's ceiling | Times Harborline |
| --- | --- | --- | --- |
| The store's tail, one goroutine | 0.3 µs an event | 3 million/s | 6 |
| Apply, one goroutine | 0.2 µs an append | 5 million/s | 10 |
| Each server's disk: the log, a run and two merges | 340 bytes an event | 6 million/s at 2 GB/s | 12 |
| Sealing and merging | 7 µs an event, in parallel | 9 million/s on 64 cores | 18 |
| Each server's network, inward | 115 bytes an event | 27 million/s at 25 Gbit/s | 54 |
| Renewals, through apply | about 3 µs each | 330,000/s | 27 |
| State in memory | 80 bytes a shard | 16 GB for 200 million; a snapshot is 5 GB | 100, badly |
| History | 55 bytes an event | 240 TB a day | Object storage only |

The tail breaks first, then apply. Both could be split by shard id over several goroutines, which would reach the disk's
limit at about 12 times. Past that, the trouble is that every server receives, writes and sorts every event. No tuning
changes that.

## The next design

Split the shards over some 25 groups, and keep sessions in one.

- Nothing orders two shards against each other, so a group can own a block of shards with their tokens, numbers and
  history. The fence check and the write stay one decision. Doors already sort by lane, and would sort by group too.
- Sessions must not be split, or renewals would be multiplied by the number of groups. A session group, itself split by
  worker if need be, decides that a session has ended. Each data group learns that as an entry in its own log, and only then
  grants the shards again. Promises 1 to 3 still need no clock. Promise 5 gains a delay that is always on the safe side.
- The feed's position becomes one position for each group.
- Moving a block between groups is a handover of tokens and next numbers, with its runs left in object storage.

Sealing on one server and copying the run to the others would also cut the CPU by two thirds, for more network and a
new way to fall behind.
