# Ending a revoked node's passes at once

## The problem

Every node knows the secrets behind the clients' passes. After a revocation, doors took the old passes for two minutes, so that a worker with no connection kept its leases.
The revoked node could forge renewals and confirmations for as long. Refusing them at once had been tried, and such a worker lost its lease. It would also send a fleet that
keeps no connections into 40,000 handshakes within one lease, at each `member remove`.

So a client needs something to show that the revoked node has not seen and cannot make, and a way to know that the answer is not that node's.

## The options

These were worked out on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Prove the API key by a MAC under its hash | Every server has the hashes |
| Send the API key by datagram, sealed for a door's certificate | It is a second handshake protocol, and the client must first learn what is revoked |
| A public key for each session, in the state | A new format of snapshots, a signature to check for each exchange, and the client still cannot tell who answers |
| A voucher that the issuing door signs, and that any door checks | It survives the issuer's death, but takes three operations on public keys and two certificates for each client |
| **A spare pass under a secret that only the issuing door has** | It needs no new cryptography, since a spare is a pass. Each end knows the other, and a revoked door's spares are worthless, since no other door can read them |

The secret comes from the node's private key, as that of TLS tickets does, so it outlasts a restart. A door gives a spare only to a client that has shown its API key over TLS, or for an earlier spare.
Giving one with each path would spread them better, but a node could then fetch some with passes of its own making before it is revoked.

A door that forgets a generation closes its paths, and sends each a notice. It answers later packets with one too. The client then takes no reply until it has a new pass. A notice names the revoked
holders, so that a client does not turn to its issuer if that is one of them. The answer to an exchange names them with authority, for a client that gets no Welcome.

## What it costs

- The clients of a door that is dead or revoked must dial. A revoked door knows all that they know, so that cannot be avoided. For a dead one it could, with the signed voucher.
- A door that has had a new certificate and has restarted since cannot read its earlier spares.
- All paths are opened again at once, where they had 5 to 15 s. With 3,000 workers and all nodes on two busy cores, revoking a certificate that no door had made an append wait for 2.3 s.
  Revoking one of three gateways made some wait for 10 s, so that known issue stays.
- A client of a crowd replaces a lost connection at leisure. At first it did so even with an outdated pass and no spare, and that trial lost leases. It now dials at once.
- A client of 0.6.0 has no spare, and keeps its leases through a revocation only if it can connect.
- If over about 90 gateways have been revoked, the answer does not fit in a datagram, and all clients dial.

Without TLS a bar keeps nobody from the next secret, so the generation no longer changes there. The ages of generations, their file, their field in the topology and two time limits are gone.

## Tests

`TestThePassesOfARevokedNodeEndAtOnce` and `TestOnlyItsIssuerExchangesASpare` in `datagram`, and `TestABarReplacesThePassesOfAWorkerWithNoConnection` in `nodesim`.
