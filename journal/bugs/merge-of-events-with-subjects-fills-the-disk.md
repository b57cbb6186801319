# A merge of events with subjects filled the disk, over and over

## Found by

An independent test of large histories, on real processes.

## How it showed

A merge wrote until no byte was free, failed, and began again. Each time, appends waited for seconds.

## Cause

A merge keeps 8 bytes for each subject, and its index, in scratch files. Its claim on the disk counted only the new run.

## Fix

Every claim counts the scratch files, so rewrites after a trim and erasures do too. A merge therefore waits for a little more free space.

## Test

`TestAMergeWaitsForRoomForItsScratchFilesToo` in `internal/storage`.
