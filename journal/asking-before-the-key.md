# Learning what is revoked, with one handshake

## The problem

A new client must not send its key to a revoked node. It [asked most of its addresses over TLS](replaced/asking-over-tls.md), connected to one of them to learn the doors, and then moved to its own. It also raced any door that was slow to
answer. In a stampede that was a dozen dials, and 40,000 workers took 43 to 58 s. A failed lookup or a bad certificate counted as proof that no door was there, and a client with two addresses could not start while one was silent.

## The designs

The enemy is a revoked node that has its certificate, the old secrets and the old state, with every key's hash.

| Design | What the revoked node can do | Verdict |
| --- | --- | --- |
| Prove the key by a MAC under its hash, bound to the channel | Make any key's proof, since it has the hashes. So could whoever has a backup | Refused |
| The same as SCRAM does it | Work the key out from one proof and the hash | Refused |
| Sign the channel with a key pair that comes from the key | Neither learn nor relay the key. But it is still given events, and can confirm appends and leases falsely | Refused. Old keys have no public half, and gRPC shows Python no channel |
| A certificate of good standing that the servers renew, shown in the handshake | Replay one until it expires, which rests on the client's clock. Two removed servers can sign their own | Refused |
| A bulletin that is signed once and cached | Replay one from before the revocation, in a sound door's name | Refused |
| A bulletin that is signed over the client's nonce, by datagram | Leave itself out of its own. One that it relays names it | Not built, see below |
| **The same over plain TCP, on the door's port** | The same | Chosen |

No design lets a client judge a node by that node's word alone, so it still needs several answers. What changed is their price.

**TCP or datagrams.** By the simulation's costs a bulletin takes a door 320 µs over TCP, and would take 76 µs by datagram. We had meant to use datagrams. But a client cannot tell blocked UDP from a door that drops a stampede's packets, so it must either
turn to TCP when the doors are busiest, or make every client without UDP wait for seconds. Three of the four clients have no UDP, a chain of certificates and a long list of doors need several packets, and a false sender would get them. TCP is one way for all.

An address that gives no bulletin which passes is asked over TLS, for the same text. That covers proxies that end TLS, and callers with a check of their own. Python and TypeScript also do so for a certificate that has an intermediate, since they have no
check of a chain outside a handshake. Python's own library cannot check a signature, so the client now needs `cryptography`. Asking only over TLS would have cost the doors two more handshakes for each Python worker.

## The rule

A client needs the answers of most of its addresses, or three, as before. Two things are new.

- **Only a refused connection shows that no door is there.** Without that exception, a cluster of one server and a gateway would let nobody in while the gateway is down, and the commands would fail in an outage.
  It is excused only if every other unanswered address refuses too. So two answers beside one dead and one silent address are too few, which is a known issue. We tried leaving dead addresses out of the count, and undid that:
  two revoked nodes then got the key in the same place. No rule can have both, since two thieves can say all that two sound doors would, and the client has no other input.
- **Only the given addresses count.** In 0.7 a door that an answer listed could stand in for a silent address, so that a client with two addresses could start while one was silent.
  [That gave the key to a thief](bugs/two-revoked-nodes-get-a-new-clients-key.md) with two revoked nodes' keys and one of the client's addresses.

Go's rule is the pure `dial.Inquiry`, and its first connection is `dial.Race`. The simulation runs both, and its copy of them is gone.

## Not racing a busy door

The kernel of a paused door accepts connections too, so "never race a door that has accepted" would cost 10 s at each paused one. Instead a door whose handshake must wait sends the first byte of its answer ahead. That is always 22, so no client or proxy needs
to know. With no byte, a client dials on after 0.6 s, and also dials the same address again, which gets it past a load balancer's hung door.

That was not enough. The byte is late too when the door, or the client's own process, is short of CPU.

| 40,000 simulated workers start in the same instant, on eight cores of nodes | Seconds | Dials |
| --- | --- | --- |
| Asking over TLS | 63 to 69 | |
| Bulletins, and the early byte | 16.0 | 411,000 |
| Also a bulletin says how large the crowd is, a question that is under way is repeated later, and a handshake may wait 6 s in place of 3 | 12.4 | 207,000 |

On four busy real cores, 6,000 workers took 59 s with the second row's rules, and held 21,000 connections at one time. Go runs timers before the goroutines that have answers to read. So a client now
yields once when a timer fires, and lets no timer count while that takes 10 ms. With that and the third row, 5,000 workers made 4.8 connections each, of which three were bulletins and one was a standby. We did not measure these changes apart.

Only Go looks at the early byte. The other three choose their first door by the bulletin, but then make their usual connections: two to their door, and a standby.
A Go client that has no zone, and whose first door is over 1 ms away, still times the others and may move.

## A running client

A client hears of revocations from its door. One that has been without a door may have missed some, and [sent its key to whichever node took its next connection](bugs/client-that-was-away-sends-its-key-to-a-revoked-node.md).
It now asks another door for a bulletin once that connection is made, which shows that the network is back, and before the key goes.

| Option | Verdict |
| --- | --- |
| The rule of a new client | Refused. The given addresses of an old client may all be gone, and it would lose its leases beside a door that works |
| Ask before every connection | Refused. A dead gateway's whole crowd would ask the servers for signatures just when it has to hurry |
| **Ask only after a time with no news, two servers first and then a gateway, and go on if none answers** | Chosen. The time is 1 s with no door in Go. The others ask their door only every 30 s, so theirs is 30 s since they last did |
| Put the latest revocations first in a notice by datagram | Not built. It only moves the limit |
| Mark a notice that is incomplete | Not needed. A client takes any notice for incomplete that would fill the least room, which is from 14 gateways on. That also works at doors of 0.7 |

After such a notice from one address, Go sends its key to no other until a door other than the one that it has dialled has given a bulletin. That has no time limit, since the client knows that there is more to hear.

What is left has a sound run with the same inputs. A client that reaches only a revoked node, and gets no notice, sees what it would if that node were sound and the others down or cut off. A cluster must then keep its leases.
A revocation within the last second, or the last 30 s in the other three, is a delay that we chose for its cost. Go counts its second from when it finds that it has no door. So it also asks after a gap of 30 s between its inputs, since it may have been paused while its door died.

## Tests

`ANewClientGoesBySignedBulletins`, `AClientThatWasAwayAsksWhatIsRevoked`, `AClientThatWasPausedAsksWhatIsRevoked`, `NoKeyIsSentBeforeTheRevocationsAreKnown` and `ARevokedNodeGetsNoKey` in `clients/conformance`. `TestTheKeyWaitsForEnoughAnswers` and `TestANewClientMakesOneHandshake` in `dial`.
