# After a vouch that lost a trim, the status, backups and restores hid that events were gone

## Found by

An independent test of recovery on real processes.

## How it showed

Events 1 to 90 were trimmed and freed, and the servers went back to disks from before the trim. The cluster counted 100 events and was healthy. A backup and its restore succeeded, and gave 10.

## Cause

A run that is trimmed further than the state was always taken for a trim that had come meanwhile. A backup to a repository even found out that it was not, and went on.

## Fix

This fix has since given way to [the cut at the fork](../epochs-in-storage.md), and its tests to those of that.

A backup to a repository fails, and points to `set accept-loss`. A backup to a file asks the cluster afterward whether it has trimmed what the runs lack. Each node compares its runs' trimmed spans with the state once in each incarnation, and reports what stays unexplained for 5 s.

A backup to standard output [was fixed later](backup-to-a-pipe-hides-lost-events.md). A backup that was taken before this fix cannot be told from a sound one.

## Cost

After a start, a node reads the index of each of its runs once, for about 100 ms of each second. A backup to a file that a trim has overtaken lists the shards once.

## Test

`TestNoBackupHidesEventsThatALostTrimFreed` in `cmd/driftproof`, and `TestEventsThatWereFreedForALostTrimAreReported` in `internal/storage`.
