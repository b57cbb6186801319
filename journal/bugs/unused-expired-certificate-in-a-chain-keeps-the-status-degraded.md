# An expired certificate that no chain needed kept the status degraded

## Found by

An independent test with a CA of the operator's own.

## How it showed

The nodes' chain files also had a cross-signed copy of the root, which had ended. The status said that the nodes were refused from a date in the past, and `status --wait` never succeeded.

## Cause

The leader took the first end among all certificates that a peer had sent. For itself, a node used the verified path that lasts longest.

## Fix

The handshake works out that path for the peer too, and keeps when it is due and when it ends. The warning and the closing of expired connections both go by that.

## Cost

Up to four more checks of a chain in each handshake between nodes. Clients' handshakes are unchanged.

## Test

`TestACertificateThatNoPathNeedsDoesNotShortenAChain` in `internal/net/security`.
