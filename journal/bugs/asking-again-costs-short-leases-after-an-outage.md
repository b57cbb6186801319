# Asking again what is revoked cost short leases after an outage

## Found by

An independent test of [the fix that added the question](client-that-was-away-sends-its-key-to-a-revoked-node.md). No release had the bug.

## How it showed

All nodes and workers were paused for 32 s, and two doors stayed silent afterwards. In five runs, Python workers lost 21 of 49 leases of 1 s, while those of 0.7.0 beside them lost none. Java and TypeScript lost short leases too.

## Cause

A client waited 0.5 s for each of up to three silent doors, whatever its lease, while service time ran. Go waited 0.6 s, but renewed by datagram meanwhile.

## Fix

In all four clients the wait takes at most a sixth of the lease, which the doors that are asked share. With the default of 10 s nothing changes. Go still has no limit after a notice that may be incomplete, since it then knows that there is more to hear.

## Cost

A client with a lease of 1 s gives the other doors 167 ms in all. If they need longer, it sends its key without their news, as it does if they are silent.

In one of the tester's runs, with the servers behind a firewall, Python resumed 3.8 s later than 0.7.0. That is more than the wait explains, and was not traced.

## Test

`TheWaitForABulletinFitsTheLease` in `clients/conformance`.
