# An interrupted `publish` or `append` stored half a line

## Found by

An independent test of the inboxes, on real processes.

## How it showed

After Ctrl-C on `gzip -dc log.gz | driftproof publish arrivals`, about one run in 20 stored a fragment as its last event. The second run that it recommended failed with a conflict.

## Cause

The signal also killed the pipe's writer. The command could see the end of its input before the signal, and took what it held for a last line.

## Fix

A pipe that has brought 4 KiB or more must end with a line feed, unless `--complete` is given. Otherwise the command stores the whole lines, and fails. Waiting for a signal would only have narrowed the race, and misses a writer that is killed alone.

Demanding a line feed of every pipe would have broken `printf hello | driftproof append`. A buffered writer first flushes at 4 KiB or later, so a shorter input was flushed at its writer's end. An unbuffered writer that is killed between two parts of a line, within its first 4 KiB, still cannot be told from one that has finished. Scripts that pipe a longer input with no final line feed need the flag.

## Test

`TestAWriterThatIsKilledLeavesNoHalfLine` in `cmd/driftproof`.
