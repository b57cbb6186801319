# A restored group was told that it missed events that it had read

## Found by

A reading of the code. An independent test then showed it on real processes.

## How it showed

A stream got one more event and a trim during a backup. After the restore, a group that had read all its events stopped
with `TRIMMED`.

## Cause

A merge joined the stream's trimmed spans. The backup gave the joined span the index of its own cut, which is after the
group's position.

## Fix

A restore lowers a trimmed span's index to the stream's last append in the backup. It leaves the span out of a run that
begins after that append, if the run of that append names the stream's last event. Without that condition, a backup of
an earlier release could lose its only mark.

## Cost

A restore reads each run's index once more.

## Test

`TestNoTrimmedSpanIsRestoredAfterItsStreamsLastAppend` in `backup`.
