# A run was not pieced together if its bad sectors gave errors

## Found by

An independent test of power cuts and failing disks.

## How it showed

Each of three copies had an unreadable page, and every byte was sound somewhere. The run was never repaired.

## Cause

A peer offered a bad file only if a checksum had failed, and its transfer ended at the first `EIO`.

## Fix

A peer sends zeros for what it cannot read. The node that pieces the file together also used to clear the rest of its buffer after a failed read, which could have put zeros over sound blocks. See [the rule](../failed-reads.md), and what it costs.

## Test

`TestARunWithAnUnreadableSectorOnEachNodeIsRepaired` in `internal/storage`, which failed before.
