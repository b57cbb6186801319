# A reader of a stream skipped events after a vouch

## Found by

A review of the known issues, and then a trial on real processes.

## How it showed

`read --follow` had printed events that a vouch lost. It then skipped the confirmed events that took their numbers, with no error.

## Cause

A read named only a number, and numbers are used again after a vouch.

## Fix

Each page has [a mark](../epochs-for-readers.md), which clients return with the next number. Past the fork the read fails, and says where to read again.

## Cost

About 35 bytes for each page. A program must be rebuilt with the new client, and save the mark if it resumes.

## Test

`TestReadersAreToldWhatARecoveryHasLost` in `internal/testing/operations`, and `ARecoveryEndsLeasesAndTellsReaders` in `clients/conformance`.
