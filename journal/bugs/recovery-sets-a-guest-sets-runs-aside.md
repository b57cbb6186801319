# A recovery set the sound runs of a removed set aside

## Found by

A rerun of the trial for [the bars of a lost history](unlisted-nodes-keep-barring-the-set-after-a-recovery.md), after that fix.

## How it showed

A recovery lost the removal of set 1 into set 2. The nodes of set 2 moved all of set 1's runs to `abandoned`, though those were from before the fork, and `set accept-loss` gave their events up.

## Cause

The leader sent a node the earlier sums of its log's lineage only once for each set. A node of another set got them before it was listed, and kept nothing. At the recovery it could not
tell where its log had parted, and so trusted only the runs that a digest proved.

## Fix

A node is sent those sums again when it is listed. One that joined under an earlier release gets them at the next election.

## Cost

None.

## Test

`TestANodeThatJoinsASetIsToldTheEarlierLineages` in `internal/authority/controller`.
