# A silent bucket delayed size rules

## Found by

A trial of a suspected fault.

## How it showed

One stream's limit fell inside an archived run, and the bucket gave no answer. After 45 s, a stream on the local disks still had eight times its limit.

## Cause

A sweep commits its last trims when it ends, and its read of the archive was tried for a minute on each node. It then rested four times as long.

## Fix

Before its first read of an object, a sweep asks for one byte of the claim, and fails if that takes 6 s. A shorter timeout for the read itself would have stopped the rules on a slow link. A second sweep for local runs would have doubled the work.

## Cost

One small request for each sweep that reads the archive. A bucket that falls silent in the middle of a sweep still holds that one up.

## Test

`TestASweepBySizeDoesNotWaitForASilentArchive` in `internal/storage`.
