# Servers with no free inodes stopped renewals, and the status blamed hung disks

## Found by

An independent test of disk faults, on real processes.

## How it showed

Another program used up the inodes. Appends filled the log's last segment, and then renewals and trims failed.

## Cause

The reserve counted only free bytes.

## Fix

Each of a file system's last 256 inodes counts as 1 MiB at most, so appends wait, and the status names the reserve and the inodes. A file system that reports no inodes, or
a fixed few, is judged by its bytes alone. If another program keeps every inode, the log still goes on only for as long as its segments last.

## Test

`TestAFileSystemWithNoInodesLeftIsFull` in `internal/sys/disk`.
