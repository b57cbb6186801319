# Asking what is revoked before the key is sent

**Replaced by [signed bulletins](../asking-before-the-key.md),** except for what it says of Python.

## The problem

A new client asked its addresses which certificates are revoked, and went on after 2 s whatever it had heard. In a stampede [at least 87% heard nothing](../bugs/client-sends-its-key-unchecked-in-a-stampede.md). It must wait instead.
But a fleet must still start, and one dead or paused door must not keep a client out.

## The rule

A client needs the answers of most of its addresses, or three. It does with fewer, though never with none, only if all the rest are absent.

| A question fails | The address is | Why |
| --- | --- | --- |
| With a refused connection, an unknown name or a bad certificate | Absent | No door of the cluster is there |
| In any other way, or by silence | Unknown, and asked again | A sound door may be there, and know of a revocation |

Only Go still looks for the TLS alert "internal error", with which a crowded door drops a handshake. It decides whether `Dial` gives up after 20 s, and not whether the key is sent.

## The fallback that we deleted

At first, up to half of the addresses could be left out as unknown after 5 s, so that a client with two addresses got past a paused door. We had guessed that a door which is silent for so long is dead or paused, and that this made it safe to leave out.
But a starved door is silent for longer, as the runs below showed, and a paused one knows of revocations too. Beside a revoked node, all four clients sent it requests when the other door was silent for 8 s or hung up, and also when a third address was absent.

| Option | Verdict |
| --- | --- |
| Wait longer than 5 s | Not built. The client sees the same whether the one answer is a sound door's or a revoked node's, so any limit leaves the hole |
| Keep the fallback for two answers or more | Not built. It keeps the timer and the third kind of failure, and trusts two revoked nodes beside two starved doors |
| **Delete it** | No time enters the decision, and three clients no longer tell crowded doors from silent ones |

**The cost is that a client with two addresses cannot start while one is silent.** A machine that is switched off is usually silent, and a proxy that hangs up for a dead door counts the same. Nor can a client start with one silent and one absent address
of three, or with two of four down if either is silent. All of these started after 5 s. Running clients do not ask, and are not affected. The manual says to give three addresses.

One answer is still trusted if all other addresses are absent, and a failed lookup of a name counts as absent even if the resolver is only down. That is within the assumption that some door which knows of a revocation answers.

## Waiting must not create work

Three servers and the clients shared four cores, and all clients dialled at once. Each closed when it was let in, and called `Dial` again if that failed. These are single runs on a busy machine.

| | 5,000 clients | 16,000 clients |
| --- | --- | --- |
| 0.6.0, which fails open | 12.6 s, 6.4 dials each | 84 s, 27 dials each |
| Pauses that double up to 4 s, and `Dial` fails after 10 s of silence | 17.9 s, 7.0 dials each | No process of 2,000 had finished after 130 s, and we stopped it |
| **A random pause of up to the whole wait so far** | | 103 s, 14 dials each, and no `Dial` failed |

We had guessed that a dropped handshake costs too little to matter. But each has its sockets and its key share, and a failed `Dial` forgot its answers and its backoff. Any fixed limit on the pause fails at some size of fleet, so
the pause grows with the wait, up to a minute. Go's `Dial` now also waits for crowded doors when it makes its real connection.

**40,000 clients on those four cores did not start.** After 420 s, at most 11 of each 2,000 were in. That set-up was also past its limits, with 20,000 files for each server, one address's ports for all clients, and a build beside it, and 0.6.0 was not run in it.
But it shows a loop that remains. The doors were too starved to say that they were crowded, so `Dial` gave up after 20 s of silence, about six times for each client, and each new call began with short pauses.
Waiting through silence for as long as the context lasts would end that. It is untried, and a `Dial` with no deadline would then wait for ever.

One more address is asked after each 0.5 s of silence, where it was 0.1 s. At crowded doors that question stands so far behind the others that the client has hung up before its turn. A paused door thus costs a start 0.5 s, if the others are enough.

## Names with several addresses

Java asked only a name's first address, and TypeScript always began there. With two names whose first addresses were down, Java never connected, and neither did TypeScript if they hung. Both now take the addresses in turn, and Java goes on to the next if one takes no connection.
If every name's first address hangs, a start still takes 10 to 14 s, against 5 s in 0.6.0. Only Python races the handshakes of one name.

## Python

gRPC shows no certificate and dials again by itself, so a look at the certificate proves nothing of the next connection. Once anything is revoked, its channels trust only the certificates that the client has seen in handshakes of its own, and not the CA.
Behind a balancer that goes round its doors in turn, the look and gRPC might never meet the same door. So a failed handshake makes the client look at twice as many connections as it knows certificates, and at most 64.
The first revocation makes each Python client connect again once, within the 30 s in which it hears of it. Relaying all bytes through Python was the other way, and costs every event.

## Tests

`NoKeyIsSentBeforeTheRevocationsAreKnown`, `ARevokedNodeGetsNoKey` and `ABalancerWithManyDoorsServesAfterARevocation` in `clients/conformance`, and `TestTooFewAnswersDoOnlyIfTheOtherAddressesAreAbsent`. Only the Go client was measured in a stampede.
