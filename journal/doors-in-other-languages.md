# Doors in Python and TypeScript: a late answer causes only a probe

## The problem

In both clients every call had a timeout of 2 to 12 s. After it, the client went to the next address in its list and sent everything again.
The conformance rules that were written for this show what followed:

| Rule | Python, 3835a9c | TypeScript, 3835a9c | Both now |
| --- | --- | --- | --- |
| Ten gateways freeze, with a 6 s lease | fails | fails | keep the lease |
| A 4 MiB append at 2 Mbit/s | not stored in 120 s | not stored in 120 s | stored once, in 18 s |
| Three appends whose answers are 2.5 s late | 6 copies sent | 4 more dials | 3 copies, no dial |
| Doors drop each handshake after 1 s, for 12 s | 66 dials | 20 dials | at most 8 |

## Options

None but the last was built.

- **Scale each timeout with the request's size.** A reply's size is not known, and a slow service would still be sent everything again.
- **Send renewals as datagrams,** as Go does. It needs passes and a cipher in two more languages, and cures only the first row.
- **No timeouts on calls.** A late answer causes a probe that the door answers by itself: `/readyz`, or gRPC's health check. Chosen.

## The rule

- The client searches if the probe goes unanswered, if the door stays without a leader, or if one kind of call keeps failing. It tries one gateway and then the servers.
  This order is what cures the first row. It moves only once another door has answered, and only the move resends.
- A connection is dead when it brings no byte for 10 s, pings included. A slow link brings window updates, so it is kept. This cures the second row.
  The price: if only the connection for appends dies, and in silence, the client notices after 10 to 15 s, and not 2.
- Renewals go out every third of the lease, however late the answers are. One that is on its way outlasts a move, or a slow service would never confirm any.
- Dials pass the Go client's gate. These clients have no datagrams, so whenever their door renews nothing they also [try each server in every half lease](bugs/outage-costs-python-and-typescript-leases.md).
- A door that the leader finds slow says so in a header, and the client leaves it at a random time within the span that the header gives.

The door still ends a request that takes over 60 s to arrive, so the largest append needs about 0.6 Mbit/s.

## Under faults

Forty clients in one process appended four times a second, through 8 gateways and 3 servers without TLS, on a busy machine. Gateways were frozen, then all servers four times
for 2.5 s, and then gateways were killed. Each client checked its numbers, and read its stream back. One run each:

| | Leases lost | Longest wait | Dials, less those of a run with no client |
| --- | --- | --- | --- |
| Python, 3835a9c | 0 | 14.1 s | 730 |
| Python | 0 | 5.1 s | 565 |
| TypeScript, 3835a9c | 0 | 14.2 s | 665 |
| TypeScript | 0 | 5.0 s | 692 |

So frozen nodes cause about as many dials as before. The gate helps where handshakes fail or hang for long. We guessed that the 5 s came from remembering a slow
answer for too long, and cut that memory's half-life from 10 s to Go's 2 s. Python's longest wait was then 4.9 s, so that was not the cause.

## What went wrong

- **gRPC dials by itself.** With its short back-off, Python made 31 dials in the last rule's 12 s. The back-off is now 20 s, so that only the gate dials.
- **Node 20.20 corrupted its heap** in 8 of 12 such runs, always while the servers were being frozen. The client had begun to destroy HTTP/2 sessions from the callbacks of
  answers. With that put off to the next turn of the event loop, none of 9 runs crashed. Valgrind showed nothing in smaller trials, so the fault inside Node is not located.
- **The Go client failed the slow link too.** Its probe waits behind its own append on the one connection, so it dialled and sent the append again, for ever.
  A door now says once in a beat that a frame is still arriving, and the client also counts the parts of a large reply. Watching the kernel's acknowledgements
  would have needed no change to the door, but a proxy's buffers hide them.
