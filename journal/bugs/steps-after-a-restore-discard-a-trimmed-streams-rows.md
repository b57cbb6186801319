# The steps after a restore had a consumer discard a trimmed stream's rows

## Found by

An independent test of restores.

## How it showed

An age limit had emptied two streams before the backup. After the restore and a new append, a read with the old mark named no lost number for either, though one had lost nothing. It advised discarding all that had been read, of which the cluster had no event.

## Cause

A stream's end at the fork was found by searching its events, and none from before the fork was left.

## Fix

Each restore, and from version 8 on each recovery, notes every stream's next number and the log index of its last append. A note answers for any fork between that append and itself.
Where none does, the search remains. If that fails too, the error says to keep what has been trimmed.

| Option | Against it |
| --- | --- |
| Have the manual read before the writers start | One early append would still take the answer away |
| Note only the streams that are empty at the fork | A later trim empties the others |
| Hold back the last event before the fork | Trims and erasures must delete it |

## Cost

16 bytes for each stream in memory and in each snapshot, for each of the last four recoveries and restores, and a section of the snapshot from version 8 on. A cluster that has had neither pays one byte. A read that is answered from a note needs no search.

## Test

`TestARestoreNamesTheLostEventsOfStreamsThatWereTrimmedWhole` in `internal/testing/operations`, and `TestARecoveryNotesTheStreamsEndsFromVersion8` in `internal/authority/state`.
