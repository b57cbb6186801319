# Copies of data folders from before the upgrade passed for a power cut

## Found by

A tester, on the real programs. [The earlier fix](old-data-folders-on-new-machines-pass-for-a-power-cut.md) knew of the gap, but the manual did not.

## How it showed

The data folders were copied under 0.6.0, as an operator may do before an upgrade. Release 0.7.0 later started the copies with no witness
and no record, and confirmed number 2 for a second event.

## Cause

Release 0.6.0 left no note that it kept a record, so none was missed.

## Fix

That release refused to start without a record, unless it had `no_record`. So a folder of version 6 that has seen a leader counts as having the note.
Earlier releases promised no such record, and their folders open as before.

## Cost

A majority that gives up `no_record` at version 6, and loses its witnesses at the same start, needs a vouch.

## Test

`TestCopiesFromBeforeTheUpgradeNeedAVouchOnNewMachines` in `internal/server`.
