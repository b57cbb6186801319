# The last few appends kept a follower below its reserve

## Found by

The trial of [an earlier fault](full-follower-never-recovers-after-a-trim.md), in two of five runs. Whether release 0.5.0 has it was not tried.

## How it showed

Every event was trimmed, and the follower kept five segments of log and stayed below its reserve.

## Cause

A full disk had a snapshot saved only after 16 MiB of appends. Fewer than that lay across the end of a segment, and so kept all of it. The spare segments alone were then too little to be given back.

## Fix

After 5 s with no append, any appends count as a whole segment.

## Cost

On a full disk, a trickle of appends may have a snapshot of up to 64 MiB saved every few seconds.

## Test

`TestAFullDiskHasItsLogCutForItsLastFewAppends` in `internal/authority/replica`.
