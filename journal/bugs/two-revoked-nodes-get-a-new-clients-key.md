# Two revoked nodes got a new client's key

## Found by

A review of the assumptions that 0.7.0 had added.

## How it showed

A client had a revoked node's address, and others that were silent. That node's bulletin listed a second revoked node, and both said that nothing was revoked. All four clients, each as a process of its own, sent the key within a few seconds.

## Cause

A door that an answer listed could stand in for a silent address. So one address could choose the witnesses that made up the majority.

## Fix

Only the addresses that the client was given count. That deletes code in all four clients.

| Other way | Why not |
| --- | --- |
| Let a door stand in only after a long silence | The client's inputs are the same whether both nodes are sound or both are revoked, so any limit leaves the hole |
| Let only servers stand in | Removed servers are revoked too, and their disks are the likeliest to be thrown away |

## Cost

A new client with TLS does not start while most of its addresses, or one of two, are silent, although other doors work. That is as in 0.6.0. No rule can have both, and the test has each such pair side by side.

That includes plain operation, as an independent test showed: [a list that still names a replaced server](no-client-starts-after-a-server-is-replaced.md) keeps new clients out once one more server is stopped.

## Test

`ANewClientGoesBySignedBulletins` in `clients/conformance` failed for all four clients without the fix. `TestTheKeyWaitsForEnoughAnswers` in `internal/client/dial` has the pairs.
