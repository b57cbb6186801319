# Front doors: bundles, resending and push-back

## Problem

Packets cost more than events. In the first experiments, 13,000 connections at 165,000 events/s took 22 to 26 µs
of server CPU an event, and 40 connections that sent batches took 1.2 to 1.4. gRPC took ten times the memory for a
connection (52 KiB against 5), and its garbage set the p99: 78 to 99 ms against 2. So 40,000 connections cannot end
at the leader, and the Go client speaks frames.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Who resends after a failover | The door, everything unanswered, in order | Each client | 40,000 clients would each have to find the leader. A door has a link to every server, so it dials nothing |
| How a grant reaches a worker | The leader tells every door which sessions have news; the worker asks | Routes kept by the leader, or a long poll for each session | Routes die with the leader, and 40,000 polls would be sent again in the worst 100 ms |
| Reads, follows and watches | One request, one page, with an optional wait | Streams | A stuck reader then holds one page, and a failover is a resend |
| An append's head | Varints, about 20 bytes with a cursor's length | 32 fixed bytes | Heads are a quarter of a compressed scan, and the leader's outgoing bytes are the next limit |
| Overload | Answer Busy | Stop reading | Renewals come on the same connection. Behind 4 MiB of a worker's own appends, at a 13,000th of the door's rate, one would wait over a minute |
| Timeouts | Count beats of 100 ms | Subtract clock readings | A door's own pause or clock step then counts for one beat, and blames nobody |
| HTTP and gRPC | The same port, by the first byte | A second port | One address to give out, one certificate, one limit on connections |

Push-back starts at 32 MiB unanswered. From there a connection gets an even share of 64 MiB, so a flood is turned back
and its neighbours are not. `speed.md` has how bundles are spaced, and `connections.md` how they are read.

## Bugs found

- **A restarting server refused valid keys,** and the Go client takes that as final. To let `status` work with no
  quorum, a key was checked against local state, and the refusal stood if the barrier then failed. Every run of
  the independent audit showed it; a plain restart was enough. Now a server that cannot confirm that it is current
  may accept a key that it knows, but refuses none. The same goes for every query.
- **A follower that fell behind kept its tail readers,** seconds late, because a follow skipped the barrier whenever
  the server had a leader. It now skips it only if one passed within the last two beats.
- **A client that half-closed never got its error frame:** closing the socket raced the write.
