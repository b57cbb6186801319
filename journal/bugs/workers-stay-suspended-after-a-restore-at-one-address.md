# Workers stay suspended after a restore at a minority of their addresses

## Found by

A review of the rule by which a client gives up on a cluster that was replaced.

## How it showed

A cluster was lost, and restored at one of its three addresses. A worker of the old one was still suspended 40 s later, and only logged the stranger.

## Cause

A client gives up only once strangers have answered at most of its addresses.

## Fix

**It is still open.** With what a door says today, the client [cannot tell](../what-cannot-be-told.md#a-restore-at-a-minority-of-the-old-addresses) this from a rehearsal at one address while it is cut off from two sound servers.

The restore can tell, since a rehearsal has `--beside-old`. The new cluster could keep that word in its state, and its doors could pass it on with their refusal. That needs a new field in the state and in the refusal, and a change in all four
clients. It would also help only without TLS, since a restore makes a new CA, and an old client must not believe a door that it cannot verify. So it was not built.

## Cost

None.

## Test

The expected failure `leads/workers-stay-suspended-after-a-restore-at-one-address`.
