# The consensus core never touches the disk

## Problem

`internal/consensus` must run under a seeded simulation, commit in about one sync plus one round trip,
and catch up a follower that is a gigabyte behind without holding up the others. Reading the source of
`go.etcd.io/raft/v3` v3.7.0 showed what stands in the way: Raft reads its `Storage` inside the loop and
panics on any error, and its election timer draws from `crypto/rand`.

An earlier throwaway experiment set the floor. A bare Raft group with asynchronous storage did 500,000
events/s on loopback at a p99 of 1.4 to 1.7 ms in its good runs. On three machines it was limited by the
leader's outgoing bytes (61 to 75 MB/s on one connection), not by disk or CPU.

## Old entries

| Option | Why not, or why |
| --- | --- |
| Read the log inside `Storage.Entries` | Up to 32 MiB of reads in one turn of the loop, and a damaged entry is a panic. |
| Return nothing, read ahead, poke Raft later | Raft's scan for changes of membership panics on an empty answer, and `HasReady` spins. |
| **Placeholders** | Raft gets entries with the right index, term and size, backed by one array that is never touched. The goroutine that sends or applies them reads the real ones. |

We took placeholders; the other two were ruled out by reading, not measured. They cost 24 bytes of index
for each entry. They also made repair simple, since Raft goes on over a damaged entry as over any other.

## Other choices

- **Raft is never ticked.** The core steps `MsgBeat`, `MsgHup` and `MsgCheckQuorum` itself, so runs repeat
  without replacing `crypto/rand`. See `elections.md`.
- **Raft is told "applied" as soon as an entry is committed and synced.** It uses that only to order changes
  of membership. The application follows at its own pace, and a slow one delays no election.
- **One write is in flight, and one gathers.** That is the group commit. A commit index alone causes no
  write. Waiting replies replace earlier ones of their sort, so a hung disk piles up nothing.
- **The core runs under a mutex on whichever goroutine has the input.** Only jobs and outgoing messages
  change goroutine.
- **Followers pull snapshots.** The leader says where its log begins and reports the snapshot as failed at
  once, so it has no transfer to track and no follower can stay paused in `StateSnapshot`.
- **Raft's deep copy of each proposal stays.** Proposing empty entries and filling them in afterward would
  hide their size from flow control.

## Traps in Raft v3.7.0

Each has a test, and the first three tests were seen to fail with the guard taken out.

| Trap | Guard |
| --- | --- |
| With asynchronous storage, `MsgVote` leaves before the candidate's term is synced, and the others' votes alone can elect it. After a crash it could win the same term again. | Requests for votes wait for the write. |
| A single voter answers ReadIndex before it has committed in its term. With a commit index that is not synced, that is a stale read. | Reads wait for that commit. |
| A heartbeat commits up to what the leader remembers the follower to hold. After a wipe that panics; after a rollback it can commit a stale tail. | Heartbeats carry the term of that entry. |
| A snapshot that does not name the receiver is refused, as is every snapshot from before a learner joined. | A server is a learner to itself until it is named. |

Raft also repeats a probe, entries and all, for every heartbeat that is answered, and each read causes a
heartbeat. The core sends the same probe at most once in 100 ms.

## Measured

`go test -bench Commit -benchtime 1500x ./internal/consensus`: three servers in one process on 10 cores and
one disk, each client waiting for its entry. This is one run on a shared machine with a load average near
100, so it is a rough upper bound.

| Clients | Entry | Rate | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 | 300 B | 1,160/s | 0.77 ms | 2.9 ms |
| 16 | 300 B | 9,500/s | 1.4 ms | 5.6 ms |
| 16 | 32 KiB | 114 MB/s | 4.3 ms | 13 ms |
| 8 | 1 MiB | 247 MB/s | 34 ms | 66 ms |

We had aimed for 400 MB/s, and did not find out whether the shared disk or the code was the limit.
