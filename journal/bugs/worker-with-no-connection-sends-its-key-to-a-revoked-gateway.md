# A Go worker with no connection sent its key to a revoked gateway

## Found by

An independent test of the unreleased client, with real processes.

## How it showed

A gateway died, and its workers went on by datagram. Another gateway's certificate was then revoked. Three seconds later 9 of 20 workers made a handshake with
that gateway and sent it their key. Their TCP had been blocked until then.

## Cause

A running client heard of revocations from a Welcome, or from the exchange of its spare pass. A worker that has lost its door has neither, since only that door can read the spare.
The notice that its pass was outdated named the revoked holders, and made it dial at once. But it is not authenticated, so the client used the names only to judge its spare.

## Fix

No new connection goes to a holder that a notice has named within 30 s, until the client has a new pass.

| Option | Verdict |
| --- | --- |
| Take the names as revoked | One false packet would cut a worker off for good |
| Ask for bulletins before each such dial | A dead door's whole crowd would need two signatures each, just when it has to hurry, and would wait in an outage |
| **Suspect the names while notices keep coming** | Chosen. Whoever forges notices must go on doing so, and ends no open connection |

## What was left

Sound doors send notices only from a second after the revocation, and a notice has room for about 30 gateways if it answers a renewal. [A later fix](client-that-was-away-sends-its-key-to-a-revoked-node.md) covers both.

## Test

`TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey` in `internal/testing/client`, which failed without the fix. The other three clients use no datagrams.
