# An upgrade from 0.5.0 by the manual needed a vouch

## Found by

An independent test of [the fix for old witnesses](witness-of-0-7-passes-an-old-folder-without-a-record.md). No release has the fault.

## How it showed

A healthy cluster of 0.5.0 was stopped and started on the new program, with its folders, witnesses and records. It said that writes were lost, and had no leader until a vouch, which ends every lease.

## Cause

That fix made every server miss the part of its record that says what it has acknowledged. Release 0.5.0 recorded only the members.

## Fix

The part is not missed if the record has the members and the witness has no line for the epoch, which 0.5.0 did not write. A later release that had run with this record would have added the part.

## Cost

Release 0.4.0 and earlier kept no record, and nothing tells that from a record that has gone. Their upgrade with a stop now needs a vouch, and the steps say so. The way without a stop needs none.
A later witness lacks that line too if its server was killed between two writes. It then passes only if someone has also deleted that one file of the record.

## Test

`TestARecordOfMembersIsAllThatTheWitnessOfRelease050Needs` in `internal/authority/consensus`.
