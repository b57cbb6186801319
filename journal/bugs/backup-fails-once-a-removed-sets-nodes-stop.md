# A backup failed once the nodes of a removed set were stopped

## Found by

An independent test of the operator's tools.

## How it showed

`set remove` ended during a slow backup, and the set's nodes were stopped as it said. The backup failed, though the servers had all the events.

## Cause

A backup asked only the nodes that the set had at its cut.

## Fix

When no node can go on, the backup takes the set's present nodes, and asks again if those have changed. It keeps its cut.

## Cost

None.

## Test

`TestABackupOutlivesTheRemovalOfTheSetThatItComesFrom` in `internal/testing/operations`.
