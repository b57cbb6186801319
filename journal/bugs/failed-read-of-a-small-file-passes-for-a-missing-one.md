# A storage node took a file that it failed to read for a missing one

## Found by

A search for [the same mistake](../failed-reads.md) after it was found in the log.

## How it showed

Only in a test. After one `EIO` at a start, a node forgot the latest commit that it had seen, its epoch, the archive's address or what it had erased, and soon wrote over the file. A failed listing hid a whole set. The node could then not show that the servers' disks had gone back.

## Cause

The functions that read those files dropped every error.

## Fix

`disk.ReadIfPresent` tells a missing file from a failed read, and the node does not start after the latter. A file with a wrong checksum still counts as missing, since no later read can do better.

## Cost

A node with a lasting bad sector in such a file does not start until the operator has removed the file that the error names.

## Test

`TestANodeDoesNotStartWithoutAFileThatItHasFailedToRead` in `internal/storage`.
