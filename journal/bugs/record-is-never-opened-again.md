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

## A fault in that fix

An independent test of it unmounted a failed disk, and mounted it again. The server had meanwhile created the file in the bare mount point, and went on writing there with a healthy status.
Old data folders then lost a confirmed event unnoticed. A running server now only opens the file again, and never creates it a second time, so a new, empty disk needs a restart.
`TestAFailedRecordIsNotBegunAgainInItsBareMountPoint` failed before that.
