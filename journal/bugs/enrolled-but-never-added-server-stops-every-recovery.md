# A server that was enrolled and never added kept the cluster down after a power cut

## Found by

An independent test of the fix for [old disks that bring back old members](two-old-disks-of-five-bring-back-the-old-members.md), on real processes.

## How it showed

`enroll --server` was run with a wrong address, and then with the right one. After a power cut, all members waited for the unused id.

## Cause

A recovery hears every server that a voter's config lists, and `enroll` listed every server that had ever been enrolled.

## Fix

A new server's config lists itself, and only those servers that the first server's config lists too. The comment above the list now asks
for it to be kept up to date. The recovery is unchanged: its disks cannot tell an unused id from one that was added after they were copied.

## Cost

None. Configs that an earlier `enroll` wrote must be corrected by hand, as the upgrade step says.

## Test

`TestEnrollListsNoServerThatWasOnlyEnrolled` in `cmd/driftproof`.
