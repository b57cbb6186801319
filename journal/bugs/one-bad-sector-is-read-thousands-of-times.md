# One bad sector was read thousands of times

## Found by

A check of our assumptions about the kernel, with XFS on a device that fails one sector.

## How it showed

The device failed 4,093 reads, up to 17 entries counted as damaged, and the server was silent for 93 s.

## Cause

`ReadAround` halved a failed read down to one sector, but the page cache reads and fails a whole folio for each try.

## Fix

A read that fails with `EIO` is repeated with `O_DIRECT`, and so are the reads of its parts. With folios of 256 KiB, the failed reads fell from 1,024 to 12, and the damaged entries from two to one.

## Cost

One atomic load for each read. macOS is unchanged.

## Test

`TestOneBadSectorCostsOnlyItselfAndAFewReads` in `internal/sys/disk` has a model of the cache. The figures above are from a real kernel.
