# Servers from images of their founding skipped the first leader's wait

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

All servers came back from images that were taken before their first start. The first leader confirmed the number 1 again, 3 s before the storage nodes called.

## Cause

A folder that had only been founded was exempt from the mark, so that a new cluster would start at once. Nothing told it from its image.

## Fix

[One rule](../weighing-all-evidence.md#who-is-in-doubt) now covers every start: with no current witness, a server is marked. A founding leaves an empty file in `/dev/shm` as the witness of the new folder, and the first start removes it.

## Cost

A new or restored cluster waits for about 8 s, once, if most of its folders were made on another machine, in another container, before a reboot or by an earlier release. A folder that never starts where it was made leaves its empty file there until a reboot.

## Test

`TestOnlyTheFirstStartOfAFoundedFolderIsUnmarked` and `TestEveryFolderWitnessAndRecord` in `internal/authority/consensus`. `FOUNDED` in `models/halt.pml` is the old rule.
