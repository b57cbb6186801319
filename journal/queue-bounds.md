# The bound of every queue

An unbounded queue turns an overload into a crash, so every queue has a bound, in the unit that it really costs. [Limits](../docs/reference/limits.md) has those that a user
can meet. This entry has them all, with what happens when each is reached. "Unavailable" asks the client to send the same request again.

## Pages and queries

| What | Limit | Past it |
| --- | --- | --- |
| A query | 128 KiB | invalid |
| A query's wait | 30 s | it is answered then |
| A page of a read or the feed | about 1 MiB, and under 4 MiB. The Go client gets the feed compressed, in pages of about 2 MiB of events, or 4 from storage nodes | the rest is on the next page |
| A page of shards | 1,000 by default and 4,096 at most. One page searches at most 16,384 names | the rest is on the next page |
| A page of a session's changes | 4,096 | the rest is on the next page |

## The replicated state

| What | Limit | Past it |
| --- | --- | --- |
| Sessions | 1,000,000 | unavailable |
| Acquires that wait in queues | 65,536 for a shard, 65,536 for a session, 4,194,304 in all | that acquire is refused |
| Producers that an inbox remembers | 65,536 unless it says otherwise, and 8,388,608 for all | the idlest issued id is forgotten, and a new name is refused |
| Changes that a session has not applied | 262,144 | it is dealt nothing, and its acquires are unavailable |
| Those of all the sessions of a key, beyond one for each shard that they hold | 524,288; 1,048,576 | at the first limit, the requests of sessions that have any are unavailable; at the second, so are joins, and requests for over 4 shards |
| Times that pools and groups are created or grown. When a pool adopts streams, each range that was created in order counts once, and so does each gap between ranges | 16,384 in all | invalid |
| Rules, pools and other subjects of administrative commands whose latest stamp is remembered | 16,384 | the older half is forgotten, and a command with a stamp that old needs a new one |
| A restore's token floor | 2^53 − 2^40, which the clock reaches in the year 2255 | the restore fails |

## A door

Some limits have three steps, written "A freely; then B; C in all". Up to A, the door takes every request. Beyond A, it takes requests only from
connections that are within the share B, so that one client's flood does not shut out the others. It never holds more than C.

| What | Limit | Past it |
| --- | --- | --- |
| Connections | the process's limit on open files, less 768 | new ones are turned away, except for one HTTP request to `/livez`, `/readyz`, `/metrics` or `Renew` |
| Connections past that limit | 192, or the limit if that is less | the oldest is closed |
| TLS handshakes being computed | one for every two cores. On a server that is short of time to apply the log, a sixteenth of the cores | further ones wait, within the 10 s for the client's first message |
| Unanswered appends for each storage set. Each event counts as 32 bytes more than its size | 32 MiB freely, which Go clients are given as credit; then an even share of 64 MiB; 128 MiB in all | unavailable |
| Unanswered tiny events for each storage set: those in batches of 1,024 or more that average under 32 bytes | 65,536 | unavailable |
| Requests waiting for the leader, in each of three queues: renewals, opens and closes of sessions, and others. Connections take turns | 16 MiB freely; then an even share of 16 MiB; 64 MiB in all, which is some 200,000 renewals | unavailable |
| One session's renewals in that queue | one from a connection, one datagram, and one that another door has relayed | the earlier one is answered unavailable |
| A door's unanswered entries of renewals | 128 KiB, and 16 unless they are full | renewals wait in that queue |
| Datagrams | 1,200 bytes each, in a socket buffer of 4 MiB or `net.core.rmem_max`. None is taken while the leader has answered no renewal for 2 s | dropped; the client tries another door |
| Sessions whose notices go to one path | 32 | the oldest gets them only on its connection, or with its next confirmation |
| Requests on a path that wait for an earlier one | 32 for each of 256 paths, for 15 ms | taken as they come |
| The Go client's datagrams that wait for one socket | 65,536 | dropped, and sent again |
| An administrative command that waits for the door to take its stamp | 2 KiB | invalid |
| Unanswered queries | 262,144 | unavailable |
| Among those queries: reads, feeds, watches, lists and comparisons of repeated appends. A query counts once more for each 4 KiB of its size, and takes about 10 KiB at a server | 131,072 freely; then 256 for each connection; 196,608 in all, or 229,376 for a session that fetches its changes | unavailable |
| A query that no server can answer | about 1 s | unavailable |

| On one connection | Limit | Past it |
| --- | --- | --- |
| The client's first message | 4 KiB, within 10 s | closed |
| A frame | 6 MiB, within 60 s of its start | closed |
| Unanswered requests other than reads, feeds, watches and lists | 32,768 | unavailable |
| Producers of a Go client before 0.8.0 | the last 65,536 to 131,072 that have published | the others' look-ups are [screened](uncompared-repeats.md#the-go-client-of-060) as if they had not |
| Replies that the client has not read | 16 MiB | further large replies are unavailable, and a session's are shortened. At 128 MiB the connection is closed |
| Large replies that all of a door's clients have not read | 128 MiB; 256 MiB, beyond at most about 100 KiB for each connection | at the first limit, pages shrink to 32 KiB, and a connection with any unread gets none; at the second, larger ones are unavailable |
| A write that the client does not take | 60 s, or over HTTP 2 minutes | closed |
| The Go client's calls in flight | 98,304 that wait for events or changes, and 16,384 others | the rest wait their turn |
| The Go client's unanswered appends | For each storage set, 3.5 MiB and three times what the distance takes, and 32 MiB for each second of a crowd's queue, up to 32 MiB, or twice the door's credit if that is less, and one append more | `Send` waits, and `TrySend` returns `ErrWindowFull` |
| The Python or TypeScript client's appends to a stopped storage set, which are counted separately | The client's usual limit once more, plus what was unanswered when the set stopped, plus one append for each lease | only those leases' sends wait |

| Over HTTP and gRPC | Limit | Past it |
| --- | --- | --- |
| Headers | 16 KiB, within 10 s | refused |
| A request | 7 MiB, within 60 s | invalid, or `RESOURCE_EXHAUSTED` |
| The bodies of all calls in progress | 256 MiB, beyond the first 2 KiB of each. A compressed body counts as what it could expand to | unavailable |
| The memory of replies of over 2 KiB, from when they reach the door until they are read | 128 MiB freely; then 16 MiB for each connection; 256 MiB in all, beyond 1 MiB of small pages for each connection | at the first limit, pages shrink to 32 KiB; past the others, a reply is unavailable, and a session's is shortened |
| Scrapes of the metrics | 4 being gathered, and 256 MiB unread | at the first limit they wait, and keys get equal time; at the second, 503 |
| Batches in one request | 16,384 | invalid |
| What one `AppendStream` has unanswered | 256 requests, 8 MiB | the door reads no further |
| An `AppendStream` that sends nothing | 60 s | it ends |
| A Python session's unanswered appends | 4 MiB, and one append more | `send` waits |
| A Go client's unwritten log lines, or those of all Java clients in a JVM | 1,024 | later ones are dropped |
| Failures that a client keeps for its close | one for each producer or named lease that failed, and that the program has not called since | none is dropped |
| A Java session's unanswered appends to one set, or a producer's events | 4 MiB, and one call more for each thread | `send` waits |
| A Java connection's unanswered batches, those that were given up included | 1,048,576 | it is closed |
| A Java client's outcomes that wait for the program's callbacks | 262,144 | `appendAsync` and `publishAsync` wait |
| A TypeScript session's unanswered appends | 4 MiB, and one append more for each sender | `send` waits |
| A TypeScript lease's unanswered appends | 1 GiB | the append is refused and the lease is released |
| A client's sessions for calls that wait for the same name | 64 | the call waits in the client |
| A call's wait for a leader | 10 s beyond the wait that it asked for | unavailable; it may still take effect |
| A `Follow` that finds no server | 5 tries, about 5 s | unavailable |
| Calls in flight on an HTTP/2 connection | 4,096, and as many renewals again | unavailable |
| A renewal, which counts toward no limit on bodies | 2 KiB | `RESOURCE_EXHAUSTED` |
| An idle connection | 60 s | closed |
| A backup whose receiver takes nothing | 2 min | it fails |

## Inside a server or storage node

| What | Limit | Past it |
| --- | --- | --- |
| Unanswered queries, from all doors together | as at a door, by the same rule, or as many as half of the server's memory holds at 12 KiB each | unavailable, and the door asks another server |
| A caller's goroutines that wait to make a large answer | 64 for its sessions' changes, and 64 for lists | the query waits without one |
| Entries waiting at the leader | 1 GiB | doors push back long before |
| Appends in the log that are not yet applied | what it commits in about 100 ms, from 128 KiB to 16 MiB | they wait at the leader |
| Ticks in the log that are not yet applied | one, or an eighth of the shortest lease up to 2 s | service time falls behind |
| Entries on their way to one follower | 4,096 messages, 16 MiB | the leader waits for it |
| Reads, feeds, lists and fetches of over 32 changes that are building a page | one for every two cores | the rest wait. Queries, live feeds and history share the time, and within each connections get equal time |
| Reads that wait for object storage | 64 | unavailable; other reads go on |
| A server's reads in progress from a set on other nodes, or from its own while its copy is behind | 128 for each set, and 128 more that need several sets | the rest wait, and connections get equal time |
| Shard names that a server caches for feeds | 65,536, and the ids under 4,096 prefixes | they are looked up again |
| Pages that a server has fetched ahead for feeds that are behind | 2 for each feed and 96 in all, each for 1 s | a page is fetched when it is asked for |
| Payloads that a node holds until a door claims them | 256 MiB, each for 3 s | they go through the server |
| Claims under way | 128 at a door, and 8 in a client, each on a connection of its own | the door refuses, and the feed's payloads go through a server for 2 s; in the client they wait |
| Pages that a client has asked for early | 4 for each feed or one for each 5 ms of a round trip, and 16 in all | a page is asked for when it is wanted |
| Pushed pages that wait in a door for callers of `Follow` | 4 MiB and a page for each, and 64 MiB in all | the push ends, and the door asks for each page |
| Pages that a server pushes ahead of a reader | 256 KiB and what the reader has used in three round trips or 60 ms, up to 32 MiB, and one page more | the server waits 1 s for room, and then ends the push |
| What one connection's followers get in a pass | 4 MiB | the rest take turns like other reads |
| Early pages that a server remembers, to confirm them | 64 MiB, each for 3 s | the client asks for the page again |
| The verdicts of a set's sealed windows, for a node that may have only their bundles | 1,024 windows, 524,288 verdicts or 64 MiB of their lists | later windows are not kept |
| Recent events that a node keeps unpacked for readers | 32 MiB, and 32 more for each further share of the widest feed, or 256 while followers are behind, up to 128 for each core and 768 in all. Above 32 MiB, each is kept only while it is used every second | they are unpacked again |
| A set's events that are not yet in checked runs | 6 GiB uncompressed, where each event counts as 32 bytes more than its size, and refused bundles count too. 128 MiB for what the servers keep in memory about them | its appends are unavailable |
| Unfinished handshakes from other nodes | 1,024, each for 5 s | further ones wait |
| Servers whose incarnation is remembered | 1,024 | the one that left longest ago is forgotten |
| How late a slow door's bundle may be | 24 full windows of its set, once one has come late | it is refused, and its clients send their appends again |
| Bundles that wait for a storage node | 16 MiB at each door; 64 MiB for a set's disk | the node fetches them from its peers later |
| Log that the leader has applied and not yet synced itself | 32 MiB | appends wait for its disk |
| The leader's updates that wait for a storage node | 256 MiB | the connection starts again |
| Blocks of a run that wait to be compressed or written | 8 for each helper, and 64 in all | the writer compresses them itself, and then waits |
| Merges under way, and copies of merged runs | of each, one for every two cores and at most 8, or 2 to the top level. The levels and sets that have work share the cores, and each gets at least one | the rest wait, oldest first |
| Calls for one level's merges that overlap | 6 | the newest goes on with the groups that it knows of |
| Open runs of a set | 768 between uses | they are opened again when needed |
| Calls to an archive folder that have been given up and have not returned | 1,024 | further calls fail at once |
| Archived runs that are being fetched ahead | 128 for a stream or a feed while the node has under 512, and 64 for a subject | the read takes smaller batches |
| Parts of large objects that a node has fetched for feeds | 5 MiB ahead of each feed and 96 MiB in all, each for 5 s | a feed fetches 2 MiB at a time, when it needs them |
| Objects that an erasure has patched, and whose old ones are still there | 16, or more up to 16 GiB | the erasure waits |
| Long lists of a locator's entries in memory | 256 for each set | they are read again |
| Readers that wait for the local disk without a turn | 32 | further ones keep their turns |
| Runs that wait for a check because peers keep asking for them | 16 for each set | the peer goes on asking |
| Lines of a node's log that standard error has not taken | 1 MiB | further ones are dropped and counted |
