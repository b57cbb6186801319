# What a killed upload left kept the archive full

## Found by

An independent test of the fixes for full disks, on real processes.

## How it showed

A leader was killed during an upload to a nearly full share. The run would have fitted, but every later upload of it
failed for lack of space.

## Cause

The temporary file was collected only once its run was committed, and it took the space that this needed.

## Fix

After a failed upload the collector lists the archive again. It also deletes the temporary files and unfinished uploads
of runs that the leader holds on its own disk. Files that are named for any other history stay.

## Cost

While uploads fail, the leader lists the archive once a minute, or every 5 s at most with a short `--keep-local`.

## Test

`TestWhatAKilledUploadLeftDoesNotKeepTheArchiveFull` in `internal/storage`.
