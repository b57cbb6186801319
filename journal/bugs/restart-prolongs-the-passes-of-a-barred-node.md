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
`TestDatagramsKeepALeaseThroughABarAndARestartOfAllDoors` forbids. That was tried, with 2 s in place of the two minutes, and the test's worker lost its lease.

Two other ways were worked out and not built, so this fault is open, and not shown to be unavoidable.

| Way | What it would leave |
| --- | --- |
| The state notes the generation of each session's latest pass, and refuses earlier ones | A dead worker never gets a new pass, so its session could still be kept alive. A worker with no connection could still be sent false confirmations. Those are the two cases that matter |
| A private key for each session, with its public half in the state, and signed replies | It needs a new format of datagrams and of snapshots, and a signature to check for each renewal. A gateway has also seen its clients' API keys, with which it can renew over a connection until those are revoked |

## Cost

A server writes a small file once a second for two minutes after a bar. It needs version 6.

## Test

`TestNeitherARestartNorAnotherBarProlongsThePassesOfABarredNode` in `datagram`, and `TestARestartedServerDropsOutdatedSecretsInTime` in `replica`.
