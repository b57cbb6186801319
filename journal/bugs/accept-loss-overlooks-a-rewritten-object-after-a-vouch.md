# After a vouch, `accept-loss` deleted a stream that a sound object still held

## Found by

An independent test of recovery on real processes.

## How it showed

A trim of one stream had an archived run rewritten, and its old object deleted. The servers then went back to earlier disks. The run's other stream could not be read, and `accept-loss` trimmed it.

## Cause

The old log named the deleted object, and nothing looked for one that had taken its place.

## Fix

This fix has since given way to [the cut at the fork](../epochs-in-storage.md), and its tests to those of that.

The node that leads lists the archive once in each of its incarnations, and again after a survey. If a committed object is missing, and a sound one of the same history supersedes it, it commits that one. A survey is refused while such an object waits.

An object that the lost entries merged with their own events is not used.

## Cost

One listing of the archive after each start, and one by each node for each survey.

## Test

`TestARewrittenObjectTakesThePlaceOfOneThatLostEntriesDeleted` in `internal/storage`.
