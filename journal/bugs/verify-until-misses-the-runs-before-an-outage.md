# `verify --until` missed the runs from before an outage

## Found by

Reading the code. No release had the fault.

## How it showed

After a day without a leader, `verify --since` and `--until` with the dates of an earlier day would read the day before that one, and pass.

## Cause

The times were turned into ages, and those were counted in service time, which stands still while there is no leader.

## Fix

The stretch also goes on through the first run whose first event has a later label than `--until`. Its start needs no such care, since service time can only make that earlier.

## Test

`TestAVerificationUntilATimeReadsTheObjectsFromBeforeAnOutage` in `internal/storage`.
