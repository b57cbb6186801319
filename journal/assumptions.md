# Our assumptions, checked

We read our use of each outside thing against its source or its documented rules, and then `door` and `replica`, which
had no tests of their own. Each fault below has a test unless it says otherwise.

## `go.etcd.io/raft` 3.7.0: no fault

| We rely on | Its source |
| --- | --- |
| Votes and acknowledgements leave only after the write | They come as the responses of a storage message. Requests for votes do not, so we hold those back ourselves |
| A server that knows a leader ignores candidates | True while its election timer has not run out, and we never tick it. A handover's votes are exempt |
| A late reply to a heartbeat confirms no later read | Reads are confirmed by their position within the term, and we drop replies from other terms |
| A restart never takes the membership back by two changes | Changes take effect at commit, so the commit index must be saved with the next change. It rides in every write |

Two uses are outside what it documents, so **an upgrade needs this reading again**: we step its local messages ourselves
instead of ticking it, and `forgetProgress` applies changes of membership that are in no log.

## Linux

| Rule | We had | Now |
| --- | --- | --- |
| Syncing a folder does not save its own name | No sync above a new archive folder, nor above the data folder's parent | `MkdirAll` syncs the parent of each folder that it makes |
| `statfs` counts blocks of `f_frsize` | `f_bsize`, which on FUSE can be far larger, so the reserve would never be reached | Fixed |
| A quota gives `EDQUOT`, not `ENOSPC` | The server stopped for good | It waits for space |
| `File.Fd` is valid only until `Close` | A sync that raced a close could have synced another file | It holds the descriptor. The race itself has no test |
| After a failed sync, the pages count as clean | The log stops, and `Open` writes its last write again | Sound in the Raft log. The bundle log [was fixed later](storage-node.md#a-failed-sync-that-a-restart-forgot) |
| `sync_file_range` makes nothing durable, and takes a write error away from a later sync | It only paces background files. Each is synced at its end, and any error discards it | Sound |
| `CLOCK_BOOTTIME` counts a suspend, and Go's timers do not | `Held` reads that clock at each call. Only the renewal after a suspend comes late | Sound |
| `adjtimex` can change a clock's rate by 10.05% | The default bound is 10%. Chrony's default slew is 8.3% | Unchanged |

## S3, through `minio-go` 7.4.1

| Finding | Now |
| --- | --- |
| The client takes only the endpoint's host, so a path was dropped without a word | Refused |
| It aborts a multipart upload that fails, but after a crash the parts stay, unlisted and billed. A delete in a versioned bucket frees nothing | `docs/storage.md` asks for lifecycle rules |
| It accepts a 200 for a ranged read, so a proxy that ignores ranges would give wrong bytes | The blocks' checksums refuse them |
| A listing ends without an error when its context does | Already checked |

Amazon's own service was not tried.

## Connect and `net/http`

`ReadTimeout` does not end a long poll or a stream: the server clears the deadline once the body is read. But nothing bounded
a write, so a client that stopped reading held a page for each of up to 4,096 calls for ever. A write now gets 2 minutes.

## The door and the replica

| Fault | Fix |
| --- | --- |
| Pages that waited for a slow door all went at once, overflowed its connection, and took the link down with its bundles. 384 feeds showed it | Pages take turns for each door |
| A client that read many streams over a slow link reached 128 MiB unread and was dropped, with its renewals' replies | Past 16 MiB it is refused pages, and asks again |
| A stuck client below 128 MiB stayed for ever | It is dropped once a write has taken 60 s |
| A server whose state was older than the first key welcomed that key's bearer as nobody, to be refused for good later | It answers "unavailable" |
| A feed delivered events to a key that was revoked during its wait | The key is checked again |
| A deposed leader could answer a command whose second copy was still on its way, and would undo what the client did next | Only the latest leader's results count |
| Commands waited in one queue, so a connection that flooded it put up to 64 MiB ahead of others' renewals, and then had them refused | Connections take turns, and have shares. Behind a flood of 16,384, a neighbour's command is in the next entry |
| Nothing bounded the sum of HTTP bodies: 7 MiB for each of 4,096 calls on each connection | They share 256 MiB. Reserving the announced size would let idle senders hold it all, and waiting for room could deadlock half-read bodies, so bytes count as they arrive and a call is refused |

Left as they are:

- Renewals go first at the leader, but share the connection to it with a door's unanswered appends, up to 128 MiB.
- A query is still answered after its client has gone.
- A revoked key can ask for the status until its connection closes.
