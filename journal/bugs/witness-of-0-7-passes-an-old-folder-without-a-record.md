# A witness of 0.7 passes an old folder without a record

## Found by

An independent test of the unreleased rules for old disks.

## How it showed

Number 2 was confirmed for two events, in 3 of 3 runs.

## Cause

Only a witness of this release says that its server had a record. One without that note looks like that of a server which never had any, and an upgrade must not need a record.

## Fix

**It is open, and no fix has been tried.** From version 8 on, a witness without the note could count as outdated unless the server has `no_record`.

## Cost

None yet.

## Test

The expected failure `witness-of-0-7-passes-an-old-folder-without-a-record` in `knownbugs`.
