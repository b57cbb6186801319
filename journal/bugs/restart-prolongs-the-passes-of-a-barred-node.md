# A restart prolonged the passes of a barred node

## Found by

A review of [an earlier fix](bar-and-restart-end-a-lease-kept-by-datagrams.md), whose cost it was.

## How it showed

A door took renewals under a barred node's secrets for two minutes from its own start, and a server told those secrets for two minutes from its own. So did a server that had been away for days. Each later bar began the time again too.

## Cause

Each process timed the latest generation by itself.

## Fix

The age belongs to the generation. It begins when a leader issues the generation, servers save it and tell it to the doors, and everyone keeps the highest that they have heard. It counts seconds of running time, so no wall clock matters.

## What is left

The two minutes stay. A barred gateway has seen all that its clients know, so a door cannot tell its renewal from that of a client with no connection. Refusing both would let a bar end leases, which
`TestDatagramsKeepALeaseThroughABarAndARestartOfAllDoors` forbids. A private key for each session, with its public half in the replicated state and with signed replies, would tell them apart. We did not attempt that.

## Cost

A server writes a small file once a second for two minutes after a bar. It needs version 6.

## Test

`TestNeitherARestartNorAnotherBarProlongsThePassesOfABarredNode` in `datagram`, and `TestARestartedServerDropsOutdatedSecretsInTime` in `replica`.
