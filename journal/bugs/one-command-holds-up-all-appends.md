# A revoke, a new cap or an adoption holds up all appends

## Found by

It was noted with [the layout of the state](../state-layout.md#known-costs).

## How it showed

With 40,000 sessions on a busy machine, applying a key's revoke took 110 to 120 ms, and a pool's new cap 30 to 100 ms. Adopting 2 million streams
took 194 ms. On real processes a bystander's append waited 54 ms for the revoke, against 2 ms without it. All appends wait meanwhile, once for each such command. That is less than a change of leader takes, and no lease is lost.

## Cause

Each command does all its work in one log entry. A revoke and a cap file every session that they touch afresh in the pools' indexes, and an adoption looks at every stream's name.

## Fix

**It is still open.**

Rebuilding each index once, instead of mending it for each session, was built and measured. It changes no result. The revoke then took 19 to 33 ms,
but the cap still took 40 to 60 ms, and adoption gains nothing. That only shortens the wait, so it was not kept.

Doing the work in steps, as dealing does, was not built. The indexes are not in a snapshot, and a server that loads one builds them from the
sessions. With half of them filed afresh, that server would deal other shards than its peers do, and their states would part. So the progress
of each walk would have to become part of the state, in a new format. An adoption would also have to keep out, meanwhile, every acquire of a name that it has yet to reach.

## Cost

None.

## Test

Revoking a key and changing a cap now go [in steps](../long-steps.md), which `steps_test.go` in `internal/authority/state` checks.
