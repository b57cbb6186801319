# A stolen gateway certificate kept working after the CA was replaced

## Found by

An independent test of upgrades and certificates, on real processes.

## How it showed

A gateway that was connected when `cert drop-old-ca` took effect went on reading and appending, and the status was healthy.

## Cause

Nodes checked a peer's certificate only in the handshake.

## Fix

The transport keeps the chain of each connection, whichever end dialled it. When a reload drops a CA, it checks them all again, and closes those
that fail. A handshake that overlaps such a reload is refused, and is tried again.

Closing the connections is not enough, since the gateway has also learnt the secrets of clients' datagrams. So each server that drops a CA begins a
new generation of those, as [a bar](../barred-certificates.md) does. The leader alone could not, because the gateway would hear the new secrets from a
server that drops the CA later.

It costs sound nodes one new handshake for each connection that is older than their renewal.

## Test

`TestDroppingACAClosesTheConnectionsThatRestOnIt` in `internal/net/transport`, and `TestDroppingACAOutdatesTheSecretsOfDatagrams` in `cmd/driftproof`.
