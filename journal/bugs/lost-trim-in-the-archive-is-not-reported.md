# After a vouch that lost a trim of archived events, the status was healthy

## Found by

An independent test of the repairs.

## How it showed

A trim rewrote an archived run, and the servers went back to disks from before it. After the vouch, a read got `TRIMMED` for events that `describe` said were kept. The status named the loss only after a restart.

## Cause

A node searched its runs' indexes for freed events once after a start. It had read the old index before the rewritten object took its place.

## Fix

The node also searches each archived run that takes the place of one that it has searched. Each stream has its own time of grace, so that other rewrites do not put the report off.

## Cost

A node reads such a run's index once more, from its own disk.

## Test

`TestARewrittenObjectTakesThePlaceOfOneThatLostEntriesDeleted` in `internal/storage`.
