# A failed read lost the token floor in the record

## Found by

A reading of the code, by an independent test of durability.

## How it showed

It was shown only in a unit test. After a reboot, a server that failed to read its record of tokens and leases started without it, and wrote over it.

## Cause

A failed read counted as no file.

## Fix

The server does not start, unless it has the copy beside its witness.

## Cost

Such a server stays down until the file can be read.

## Test

`TestAFailedReadOfTheOnlyTokenFloorStopsTheStart` in `internal/authority/replica`.
