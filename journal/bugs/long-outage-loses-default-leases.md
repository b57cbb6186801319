# An outage in which the servers hang ended the leases of running Go clients

## Found by

An independent test of leases.

## How it showed

Three servers were paused for 126 s, and two came back. Of 95 clients with leases of 10 s, 22 to 38 lost them, though an outage should only suspend a lease.

## Cause

A paused server's kernel accepts connections. Each unanswered handshake doubled the client's gap between handshakes, up to 16 s, for every address. Service time runs again as soon as there is a leader, and a session then has 8 to 11 s left. Datagrams would have bridged that, but their allowance of two minutes ran out during the outage, though none had been answered.

## Fix

Only time in which datagrams kept the session now counts toward their allowance.

While a session is about to run out or is suspended, and the client's door is of no use, a **vigil** runs beside the usual search. It tries each server and one other door once in half a lease, whatever the gate says. It must not become a storm, so:

- It begins no handshake with a door while its last one there is unanswered, and it waits 30 s for that. A paused door answers that handshake when it wakes, and a busy door does no work that is thrown away. TCP's keep-alive finds a machine that was restarted meanwhile. With the caller's own dialer the wait is 10 s, since a proxy may hold a connection that leads nowhere.
- Its handshakes with servers are a second apart, for a lease of 10 s. The first version had no such spacing, so when an outage ended each client shook hands with every server at once. With 2,500 clients with no UDP and three servers on three cores, 87 leases were lost in one run with an outage of a minute, where the old client lost 3. With the spacing and the next change, two such runs lost none.
- A server that is not reached is dialled afresh in a sixth of a lease, which costs it nothing. In return, the search no longer begins one more attempt for each that times out, which had doubled its dials.
- An answer of "no leader" holds the search's gate shut, so the vigil's handshakes replace the search's.
- A session that datagrams keep starts no vigil.

Capping the gate was rejected: a round has up to seven addresses, so the gap would have to be under a second. Having a new leader hold service time for half a minute would also cure released clients, but would delay every takeover after an outage.

## Cost

With leases of 10 s, a client whose four doors all hang makes 0.4 handshakes a second through its own dialer, where it made 0.07. If they have no leader it makes 0.52, about as before. With three servers and gateways that is at most 0.85, where it was 0.57, by calculation. Shorter leases cost more in proportion. In the runs with 2,500 clients, the end of the outage took about 2 handshakes for each client, against 1.3, and while the servers took no connections each client dialled 4.8 times a second, against 3. Datagrams go on for the whole of an outage, at one for each session in a fifth of its lease.

## Test

`TestAnOutageDoesNotUseUpTheTimeForDatagrams` in `internal/client/holder`, the tests in `internal/client/dial/vigil_test.go`, and the conformance rule `AnOutageCostsNoLease`.
