# The status said "degraded" while hung disks stopped every append

## Found by

An independent test of the core.

## How it showed

The disks of both followers hung. Nothing was stored, and `status` exited 0.

## Cause

A server whose disk hangs still answers heartbeats, and so counted toward the majority.

## Fix

The status is "down" unless most voters are with the leader and have a disk that answers.
The rule goes by a call that has hung for 3 s, and not by the 300 ms after which Raft calls a write stuck, so that load does not make it flap.

The first version passed its test and failed the trial. It looked only at calls of the storage node, and in an idle cluster
only the log is written.

## Cost

None.

## Test

`TestTheStatusIsDownWhileMostDisksHang` and `TestALogWriteThatNeverEndsIsAHungDisk`.
