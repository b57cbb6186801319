# Reads of a quiet set stayed on a slow disk

## Found by

An independent test of disk faults.

## How it showed

Each call to one node's disk took 500 ms. In a drained set, reads still went there after 30 s, and the status did not list it.

## Cause

A disk was timed only by its writes of bundles.

## Fix

After a read of 100 ms or more, a storage node writes an empty record to its bundle log, and goes on for as long as those writes are as slow. Timing the reads themselves was rejected: a node that is avoided gets none, and a cold cache would pass for a bad disk.

## Cost

Up to five tiny writes a second while a disk is that slow.

## Test

`TestASlowReadHasANodeWithNoAppendsTimeItsDisk` in `internal/storage`.
