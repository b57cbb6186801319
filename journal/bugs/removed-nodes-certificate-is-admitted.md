# A removed node's certificate was still admitted

## Found by

A reading of the handshake.

## How it showed

With the certificate of a removed server or storage node, a caller could use every service of every node until it expired.

## Cause

The handshake checked the CA and the cluster, and not whether the node still belonged to it.

## Fix

The leader [bars it](../barred-certificates.md), and `cert revoke` does so for a gateway.

## Cost

13 to 30 bytes in each write to the log for each barred node.

## Test

`TestCertificatesOfRemovedNodesAreRefused` in `cmd/driftproof`.
