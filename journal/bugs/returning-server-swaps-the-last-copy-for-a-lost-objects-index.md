# A returning server swapped its events for a lost object's index

## Found by

An independent test that followed up earlier suspicions.

## How it showed

A server was down while its run was merged with later ones and archived. The object was lost. The server came back, copied the index from a peer, and deleted the last copy of 500 events.

## Cause

Only the archiver looked at an object before it dropped a copy. Filling a hole and repairing a run installed an index like any other run.

## Fix

The check is now in `install`, which all three use. See [the second upload](second-upload-overwrites-archived-run.md). The server keeps its runs, and the hole after them, until the object is back or a run that replaces it is committed.

A part cannot stand under the name of the merged run. So the kept events are not served while the object is lost, and `accept-loss` gives them up with the rest. Until then they are in the server's `runs` folder. The server has no index from which to write the trimmed run, so if it is the leader then, the leadership must be moved.

## Cost

A node that missed a merge does not complete its history while the archive is down.

## Test

`TestAPeersIndexReplacesNoEventsWhileItsObjectIsLost` in `internal/storage`, and `returnWithLastCopy` in the simulation.
