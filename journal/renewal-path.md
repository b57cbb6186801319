# A path of their own for renewals

## Problem

At 59b2783, load alone cost leases: 5,206 when 12 of 16 gateways were lost and the other four were full, and 118,307 in `surge`.
Following a renewal through the code showed where it could wait or be refused.

| Where | It waited for, or was refused because of | Now |
| --- | --- | --- |
| The client's outbox and socket, the door's reader | up to 3.5 MiB of the client's appends, pages of events on the way back, a slow hook | a copy goes as a datagram |
| After a door's loss | a TLS handshake, and room at a door | the same |
| The door's lane | opens and closes, and the session's own retries | a lane for renewals alone, with one place for each session and path |
| Gathering | four answers to bundles of appends, however slow | those, or 20 ms |
| The link to the leader | 8 MiB of bundles | a third connection |
| The leader's lanes | one cap for all kinds | reserved room |
| HTTP and gRPC | 4,096 streams that long polls can fill; the limit on bodies, if compressed; a query about the key every 5 s | reserved streams, a handler of its own, and a remembered key |

## Options

| Option | For | Against | |
| --- | --- | --- | --- |
| A datagram to any door | No handshake, no place at a door, nothing ahead of it. The worker hears an answer, so it is not even suspended | UDP must pass. A second way to authenticate | **Built** |
| A second connection | Passes wherever the first does | Doubles the connections and handshakes, which are what ran out | No |
| Any sign of life postpones the end | Helps every protocol | A worker with no connection gives no sign, and that was the worst case. It is suspended all the same. Apply would write to a session for each append | No |
| Not counting time while a session's door is dead or swamped | Needs nothing of clients | A zone takes workers and their doors together, so the takeovers that matter most would wait for the whole cap. Workers are suspended all the same | No |

The last three were reasoned about, not measured. With the first, the rule for when a session ends is unchanged, and so are `models/lease.pml`
and the state machine. A datagram is a copy of a renewal, with the same number and the same sending time, and the model already lets a message take any time.

## Choices within it

- **Datagrams only when the connection is late.** An idle worker then has no second socket and sends nothing more. The first copy follows after T/40.
- **The key.** One derived from the API key would let any worker read the secrets of all the others' sessions, and a backup would hold it. One in the
  replicated state needs a new format. So each server makes a random secret and tells its doors, and a door derives a key for each client from the leader's.
  A confirmation brings a new pass after each change of leader.
- **Secrets outlast restarts.** At 3835a9c they were only in memory, so once every door had restarted, a worker with no connection lost its lease. Each server now keeps on its disk the
  last 32 secrets that its door has heard from any server. Keeping only its own would fail when the last leader stays down. One fixed secret for the cluster would stay good for ever after a leak.
- **Servers and gateways in turn.** While the service works most servers are up, however many gateways are lost.
- **A datagram's answer does not clear the connection.** Otherwise an idle client would stay at a hung door for ever.
- **Copies must not feed an outage.** Each door could collect every session's renewal for the next leader. So a door takes none once its own have gone unanswered for 2 s.
- **With no connection, copies come closer as the end nears.** Late answers stretch the pause to T/5, which left a session three or four tries. The whole-node simulation
  loses a sixth of all datagrams and delays a third by up to 3 s, and one run in 26,000 lost a lease to that (seed 50501032; the story shows no other cause).
  We played 20,000 sessions for two minutes each on such a network. 125 ran out. With the pause held to a third of the time left, 3 did, for 3% more datagrams.
  With a sixth, which we chose, none did, for 19% more. A ninth cost 33%. The pause stays above T/20, and a client that has a connection sends no more than before.
- **A client's own backlog is no reason for patience.** Behind 4 MiB of its appends, answers took 0.6 s, and that estimate stretched every pause, also those of the datagrams that
  pass the backlog. A lease of 1 s then had three tries, and was suspended (seed 71100437). With 64 KiB or more in flight, copies now go every T/20 and renewals every T/6.
  A fleet of small workers never has that much in flight, so it still slows down when the service does. We replayed the first 6 s of that seed, with this result for each 100 runs.
  New renewals help beyond more copies, since the answer to a repeated one has a shorter hold. Chance can still take every try, but far more rarely.

  | | Runs | Sessions suspended | Confirmed with under 100 ms left | Datagrams |
  | --- | --- | --- | --- | --- |
  | Before | 62 | 8 | 18 | 1,700 |
  | More copies | 107 | 1 | 8 | 23,900 |
  | And more renewals | 174 | 0 | 1 | 24,900 |
- **Two minutes at most.** A worker with no connection stores nothing. The cost shows in the first row below: without datagrams the shards
  moved to workers that had a door, and the longest wait was 11 s against 19 s. Promise 8 chooses the lease.

## Figures

Scaled-down scenarios on 8 cores, which other work shared: the 32-core machine's load average was 85 to 250. So the counts mean something, and rates and times little.
One run each unless two figures are given. Both columns are the same build, with every other change of this entry.

| Scenario | Without datagrams | With |
| --- | --- | --- |
| `doors-short` with full doors: TLS, 2,700 workers, room for 1,464 for 18 s | **23,107 healthy leases lost**; 1,242 suspensions, up to 13 s | none lost, no suspension |
| `doors-short`: TLS, 9,000 workers, 250,000 events/s | none lost; 7,992 suspensions, 21,780 s in all | none lost; no suspension, and 5 that lasted under 1 ms |
| `surge`: 10,000 workers, 100,000 events/s and then six times that | none lost; 1,926 suspensions, 2,275 s in all | none lost, no suspension |
| `thousand-nodes`: 200 machines, 8,000 workers | none lost, no suspension; longest takeover 11.4 s, at a load average near 100 | none lost, no suspension; longest takeover **13.9 s** at a load average over 200, and 12.6 s near 120 |
| `paused-holders`: 8,000 workers | | longest takeover 11.4 s |

The bound on takeover in `thousand-nodes` is 13 s. No rule makes it later with datagrams, but these runs cannot tell their cost in CPU from the host's load.
`doors-short` confirmed 160,000 and 151,000 events/s with datagrams, 147,000 without, and 213,000 and 127,000 at f44044c: the noise is larger than any difference.

The changes at the door and the leader were not measured one by one. At this scale f44044c lost no lease in `doors-short` either: only full doors made it certain.
A suspension is timed by the hooks, so a worker that is too starved to notice its deadline reports less than the truth.

## A surprise

Datagrams worked with three servers and never with one. A local cluster reserved its block of ports by holding the UDP port of its first door.
That door warned and went on without datagrams, as it should. The reservation now holds a peer port's number.

## Left

Where UDP does not pass, the left column applies. The same sealed packet could go over a plain TCP connection with no handshake, at the price of a dial for each renewal.
Renewals still share the Raft log with the entries of appends, 16 MiB at most, and the door's scheduler with its other goroutines.

## The path in full

| Where | What keeps a renewal from waiting or being refused |
| --- | --- |
| From the Go client to a door | A renewal goes over the connection. If the connection is lost, or has not confirmed the renewal within T/40, the client also sends it as a UDP datagram, to a different door every T/20 at first and every T/5 at most. A datagram needs no handshake, and works even if the door is at its limit of connections. |
| Over HTTP and gRPC | Each connection has streams reserved for `Renew`. The call counts toward no limit on request bodies, is served even by a door at its limit of connections, and does not wait for a known key to be checked again. |
| In the door | Renewals have their own queue, which keeps only the latest of each session. The door waits at most 20 ms to send them together. |
| From the door to the leader | Renewals and their confirmations have their own connection. |
| At the leader | Renewals have room reserved, and enter the log before any waiting append. In a backlog only the latest of each session does. Ticks go through the same log, so if a commit takes longer than 250 ms, service time slows down too. |

A door also takes renewals, and nothing else, as UDP datagrams. With a confirmation it gives the client a **pass**: a key that is derived from
a random secret of the leader's, and tied to the client's API key. Datagrams are sealed with it both ways (AES-GCM), so the session's secret stays
hidden and a confirmation cannot be forged. Each server keeps the last 32 such secrets in its data folder, but not in backups, so passes outlast restarts. The servers check the API key and the session as for any renewal, and a replayed one extends nothing.
A door answers no datagram that it cannot authenticate, and no answer is more than three times the size of its request.

Clients can resume TLS sessions with a door. The key for its session tickets is derived from its private key and certificate, so sessions
survive a restart and end when the certificate is renewed. A resumed connection must still give its API key.
