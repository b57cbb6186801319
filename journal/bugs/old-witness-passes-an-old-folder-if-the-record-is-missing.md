# An old witness passed an old data folder if the record was missing

## Found by

An independent test of the fixes for old and damaged disks.

## How it showed

The servers ran for a while with other witness folders. Their records were lost, and old data folders started beside the first witnesses. The cluster used a number again at once.

## Cause

Only the record can show that a witness is old, and a missing record was taken to show that it is not.

## Fix

An empty file beside the witness says that the server has a record. If that record has gone, the server starts unsure and marked, and its disk counts as an old one until the record returns or it has caught up. A record that a halt has cleared also outdates a witness.

## Cost

A server that begins a new record must catch up from a leader, and a lone one needs a vouch. Moving the record along costs nothing.
A witness of an earlier release has no such file, and passed as before until [a later fix](witness-of-0-7-passes-an-old-folder-without-a-record.md).

## Test

`TestAnOlderWitnessExcusesNoMissingRecord`, `TestServersBeginNewRecordsOneAtATime`, `TestARecordThatEndsWithItsProcessIsNotMissed` and `TestEveryFolderWitnessAndRecord` in `internal/authority/consensus`.
