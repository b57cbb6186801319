# A witness of 0.7 passes an old folder without a record

## Found by

An independent test of the unreleased rules for old disks.

## How it showed

Number 2 was confirmed for two events, in 3 of 3 runs.

## Cause

Only a witness of this release says that its server had a record. One without that note looks like that of a server which never had any, and an upgrade must not need a record.

## Fix

A server that is set up to keep a record misses it, whatever its witness says. It starts unsure, and its disk counts as an old one until the record returns or it has caught up.
The note now matters only to a server that changes to `no_record`.

The first idea was to apply that from version 8 on. But the version is in the data folder, and the old folder of this bug says 7.

## Cost

An upgrade now needs the record, or else a leader to catch up from. A lone server, or a majority that restarts together, needs a vouch if it comes with a witness and no record,
as from release 0.4.0 or from `no_record`. One that has `no_record` before and after is not affected, and nothing can show that its witness is old.

## Test

`TestAnEarlierReleasesWitnessExcusesNoMissingRecord` in `internal/authority/consensus`.
