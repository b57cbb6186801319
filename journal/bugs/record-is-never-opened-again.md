# A record was never opened again after its disk had failed

## Found by

An independent test of the core. It was never released.

## How it showed

The record's file system shut down, and was mounted again. The record stayed as it was, and the cluster stayed degraded.

## Cause

Each new try used the descriptor from before the failure.

## Fix

The file is closed after any failure, and opened for the next try.

## Cost

None.

## Test

`TestTheRecordIsOpenedAgainAfterAFailure` in `internal/authority/consensus`, which failed before.
