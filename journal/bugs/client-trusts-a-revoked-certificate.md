# A client sent its key to a node whose certificate was revoked

## Found by

A reading of the handshake. It was in the manual and the known issues.

## How it showed

Whoever had a removed server's or a revoked gateway's files, and answered at one of a client's addresses, got the client's key.

## Cause

Only nodes knew the bars. We had argued that a list must reach a client before its first connection. But the list is no secret, so a client can fetch it before it sends a key.

## Fix

The rule is that a client sends nothing to a holder that any door has called revoked. From version 6 on, servers give their doors the bars. A door passes them on in each
Welcome, in the status that lists the doors, and at `/revoked`, which needs no key. A new client asks until most of its addresses or three have answered, since some may be the thief's.

| Choice | Why |
| --- | --- |
| Lists are added up, and not replaced | A door that is cut off has an old list, and a thief gives an empty one. An order by generation would let the thief claim the highest |
| Only `readmitted` ends a refusal, and only from a door that has let the client in | A server is barred if its addition is lost with a leader, and can then be added again |
| A name includes the cluster | One CA may serve two clusters, which both have a server 3 |
| A client goes on after 2 s with one answer | Otherwise no command could reach the last server in an outage. That was [a hole](client-sends-its-key-unchecked-in-a-stampede.md), and is gone |

## Faults of the first version

An independent test found four. Any two answers ended the asking, even those of two revoked nodes, or of a door that had heard no server, which now answers 503. The 404 of release 0.5.0 counted as no answer, so one silent
address cost 2 s. Python's own handshake looked names up on the loop's threads, which a worker may keep busy, and waited at a name's silent first address. Both stopped the worker.

## What is left

A client that reaches only the revoked node has the same inputs as before the revocation, so it cannot refuse. The trial shows that case, and stays.

gRPC for Python shows its caller no certificate. So that client makes a handshake of its own before gRPC connects, and only once something is revoked. A name that both
certificates have, such as a load balancer's, can lead the two connections to different nodes. Relaying all traffic through Python would close that, at a cost for every byte. We did not build it.

gRPC also dials again by itself if a connection breaks just as a call begins, and no look comes before that dial. So `ARevokedNodeGetsNoKey` failed for Python in 10 of about 350 runs, with twelve at once on three cores.
We found no option of gRPC that forbids that dial. Since 0.7.0 gRPC [trusts only the certificates that the client has checked](../replaced/asking-over-tls.md#python), which closes both.

## Cost

A new client with TLS and several addresses makes two or three more handshakes, and one for each address if the doors are crowded: 40,000 workers that start together on one machine [need 37 s longer](../measurements/cost-of-version-6.md). It waits 0.1 s for a silent address, and 2 s if half or more are silent. Once any node has left, each connection
of a Python client takes two handshakes. A thief at one of the addresses can stop a new client by calling the sound nodes revoked, where he used to get its key.

## Test

`ARevokedNodeGetsNoKey` in `clients/conformance`, which failed for each of the four clients, and `test_revoked.py`. That rule also covers the 404, and
`TestADoorThatHearsNoServerDoesNotSayThatNothingIsRevoked` in `internal/server` the 503. Those checks fail without their fixes. The rule's case of two revoked nodes is weaker, since it depends on the order
of the answers. When two answers ended the asking again, it failed in 4 of 7 runs for Go, in the one run each for Python and TypeScript, and in none of 7 for Java.
