# A worker whose large packets were dropped kept its shards, and said nothing

## Found by

A trial in which a switch dropped packets of over 1,400 bytes.

## How it showed

Python and TypeScript workers renewed for ever and stored nothing. Neither logged a line, and the status said healthy. A Go
worker lost its shards only because its TLS handshake is large too.

## Cause

Renewals, probes and handshakes were small, and passed. The client took its door for stuck, found that the next answered a
small probe, and moved, without end.

## Fix

No client can tell this from a slow service by its appends, and load must cost no lease. So each sends a request of 9 KiB that
the door answers by itself, once it has reason to doubt the network.

- **Go** doubts it when two doors fall silent within a minute. Its greeting then includes the large probe, so it gets no
  connection, and the existing limit on datagrams applies. The first move after a door fails costs nothing more.
- **Python and TypeScript** doubt it when streams have failed with no reply for 5 s. The probe then goes before the next stream.
  If none is answered through 3T of confirmed renewals, the session ends. The next opens only after a probe is answered, or the
  pool would deal the shards straight back.

## What did not work

- Timing from the first failed stream. After one change of door, a backlog at the next would have counted as a broken path.
- Padding a status request. The door asks every server for that, so load could have failed it.
- gRPC's `ping_timeout_ms`, to notice sooner. A ping waits behind the data, so it would end connections that are only slow.
- The two minutes that datagrams get. These clients lose a session after T with no connection, so 3T is lenient already.

## Test

The conformance rule `AWorkerWhoseLargePacketsAreLostGivesWay`, for all three clients.
