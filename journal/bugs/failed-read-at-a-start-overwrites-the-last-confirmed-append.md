# A failed read at a start made a server overwrite its last append

## Found by

An independent test of power cuts and failing disks.

## How it showed

After a power cut, one page of the last write gave `EIO` for one start. The append in it was then destroyed, and a lone server served nothing any more.

## Cause

`resync` wrote back the whole buffer that it had read, with filler in place of the unread sectors.

## Fix

It writes back only intact sectors. See [the rule](../failed-reads.md), and what it costs.

## Test

`TestAStartWritesOverNoSectorThatItFailedToRead` in `internal/authority/wal`, which failed before.
