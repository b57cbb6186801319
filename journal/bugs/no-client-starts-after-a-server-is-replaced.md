# No new client starts after a server is replaced and another is stopped

## Found by

An independent test of [the fix that lets only given addresses count](two-revoked-nodes-get-a-new-clients-key.md).

## How it showed

One of three servers was replaced as the manual said, and its machine was switched off. When another was stopped, as in a rolling restart, every command with the old `admin.env` failed after 10 s,
although the cluster had a majority. With two servers replaced it took no fault at all. The command of 0.7.0 succeeded in both cases.

## Cause

A new client with TLS needs answers from most of its given addresses, and one whose machine is gone is silent. The manual still said that one present server is enough.

## Fix

**It is open, as the price of that security fix.** The manual's steps for changing the servers now update the clients' addresses and `admin.env`, the changelog has an upgrade step, and the README lists the issue.

| Way | Why not |
| --- | --- |
| Believe a door that no longer lists the silent address | A revoked node signs its own bulletin, and could leave out every sound address |
| Believe it if a successor that it lists agrees | That is the hole which the fix closed: two revoked nodes can say the same |
| Believe it if most given addresses agree | Then the client has enough answers already |
| Have the CA sign each removal | The cluster does not have the CA's key, and this needs a new format. Not built |
| Have most of the old members sign each change of members | It needs a new format, and code in all four clients. And it is weaker: a thief would still need two revoked keys, but only one of the addresses |

These were judged by reasoning, and by the pairs of cases with the same inputs in `TestTheKeyWaitsForEnoughAnswers`.

## Cost

Whoever replaces or removes a node must update each list that names it. Until then, a list of three survives no further failure. Running clients and clusters without TLS are not affected.

## Test

`TestKnownBugANewClientDoesNotStartAfterItsServersAreReplaced` in `internal/client/dial` is the expected failure.
