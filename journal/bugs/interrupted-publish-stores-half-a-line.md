# An interrupted `publish` or `append` stored half a line

## Found by

An independent test of the inboxes, on real processes.

## How it showed

After Ctrl-C on `gzip -dc log.gz | driftproof publish arrivals`, about one run in 20 stored a fragment as its last event. The second run that it recommended failed with a conflict.

## Cause

The signal also killed the pipe's writer. The command could see the end of its input before the signal, and took what it held for a last line.

## Fix

A pipe must end with a line feed, unless `--complete` is given. Otherwise the command stores the whole lines, and fails. Waiting for a signal would only have narrowed the race, and misses a writer that is killed alone.

At first the rule spared pipes of under 4 KiB, for the sake of `printf hello | driftproof append`, since a buffered writer flushes no sooner. But an unbuffered writer that is killed
between two parts of a line leaves the same bytes as that `printf`. Sparing only a pipe with a single line would leave the same fault in a first line. So both are refused.

## Cost

A script that pipes input with no final line feed now fails, and is told to add the flag.

## Test

`TestAWriterThatIsKilledLeavesNoHalfLine` in `cmd/driftproof`.
