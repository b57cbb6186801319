# A restore forgot the earlier epochs

## Found by

Independent tests of the connectors and of the core, which found it in three ways.

## How it showed

- `Settle` said that appends in the backup were never stored, so a client over HTTP stored them twice.
- A read with no mark, which an earlier recovery or restore had rightly refused, succeeded after the next restore, and skipped events.
- A named producer's mark passed a restore, so an outbox relayed a lost notice and skipped a confirmed one.

## Cause

A restore emptied the chain of epochs, so that no node of the old cluster could pass. But the same chain judged what clients bring along.

## Fix

The state keeps the earlier clusters' epochs apart from its own, and each restore counts as a recovery among them. Grants and reads with no mark are judged by both.
A restored cluster's first epoch also fences named producers, as a recovery's does.

We did not make the old epochs ancestors of the new one. Storage nodes, gateways and readers' marks of the old cluster would then have passed too.

## Cost

Snapshots of version 6 have one more section. In a restored cluster, a named producer needs a client of 0.6.0 or its mark.

## Test

`TestARestoreLosesNoGrantThatItsBackupHas`, `TestARestoreKeepsTheEarlierForks` and `TestARestoreFencesNamedProducers` in `internal/authority/state`.
