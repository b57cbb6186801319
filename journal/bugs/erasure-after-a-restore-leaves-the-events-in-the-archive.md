# After a restore, an erasure said that events were gone from an archive that still had them

## Found by

An independent trial as a new customer.

## How it showed

A restored cluster was given the same archive. `erase` said "gone from all disks and from the archive", and the event was still in the old cluster's subfolder, which no step said to delete.

## Cause

A restore makes a new id, and forgot the old one and its archive. It did not say so either.

## Fix

The restored state keeps each earlier cluster's id and the subfolders of its archive. An erasure then claims only the cluster's own disks and runs, and lists what it has not reached, also in its JSON and in the API.
The restore names the archive that it leaves behind, and the manual's steps end with deleting it. A cluster that an earlier release has restored says the same without the id.

| Option | Against it |
| --- | --- |
| Delete the earlier cluster's objects | After a rehearsal that is the archive of the live cluster. After a real restore it may have the only copy of what came after the backup |
| Wait until the subfolder is gone | The same, since the wait tells an operator to delete it. The new cluster's keys need not reach it, and an empty listing may be that of a bare mount point |

## Cost

A few bytes in the state for each restore. The list never goes away, since the cluster cannot know that it has been dealt with.

## Test

`TestARestoreAndAnErasureSayWhatStaysOfTheEarlierCluster` in `internal/testing/operations`.
