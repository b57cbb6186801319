# An old disk did without a server that a leader of b4c77bc had added again

## Found by

The [fix for reused ids](reused-id-is-not-heard.md), which left this case. A test of the consensus core then showed it. It has not been shown on real processes.

## How it showed

During an upgrade, a leader of this release removed a server and retired its id. A leader of the earlier release added it again. After a power cut, the other server started on a disk from between the two changes, and led alone, though its config listed both.

## Cause

A recovery did without every retired id. But until the upgrade is finished, a leader that knows nothing of retired ids can still come.

## Fix

The first leader at version 4 puts a second mark in the roster, with the index of its membership. A recovery does without a retired id only if the freshest log reaches that mark, and so has every change that an earlier release made.

The node's own version would not do in place of the mark, since a server on an old disk learns that from any gateway.

## Cost

If all servers reboot before `upgrade finish`, the recovery waits for each removed server that a config still lists, until the operator takes it out. The roster has one more entry, under the id 2^63 - 1.

## Test

`TestOldDiskWaitsForAServerThatWasRetiredDuringAnUpgrade` in `internal/authority/consensus`, and `models/retired.pml` with `MIXED`.
