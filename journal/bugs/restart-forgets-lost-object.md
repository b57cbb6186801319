# After a restart, the status forgot a lost object

## Found by

An independent test of upkeep.

## How it showed

The status named a lost object, and said healthy once the servers had been restarted.

## Cause

The failures were kept only in memory, and the first scrub came ten minutes after the start.

## Fix

A node [opens every object after its start](replace-frees-the-only-server-that-reaches-the-archive.md). A damaged block inside an object is still forgotten if every node that met it restarts, until a read or [the background check](background-check-skips-archived-blocks.md) meets it again.

## Cost

None beyond those reads.

## Test

`TestALostObjectIsReportedAgainAfterARestart` in `internal/storage`.
