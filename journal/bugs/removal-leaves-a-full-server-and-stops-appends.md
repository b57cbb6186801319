# `member remove` left no majority with disk space

## Found by

An independent test of the core, on real processes.

## How it showed

One follower of three was below its reserve. Removing the other was accepted, and all appends stopped.

## Cause

Consensus checks that a working majority remains, and knows nothing of disk space.

## Fix

The leader first checks the latest reports, and refuses a removal that would leave no majority that answers and has its reserve. A full server can always be removed.

## Cost

None.

## Test

`TestARemovalMustLeaveAMajorityWithDiskSpace`.
