# A trim that was pending during a recovery ran in the new history

## Found by

A reading of the code, by an independent test of the core.

## How it showed

It was shown only in the state machine. A client that was paused during a recovery could trim the events that had taken lost numbers.

## Cause

The recovery made the old stamp count as superseded, and the Go client answers that by taking a new one.

## Fix

From version 6 on, a trim or a seek to a cursor whose stamp is from before the recovery is refused for good. We thought that no other command names a number, but [a skip does](pending-skip-or-trim-passes-a-recovery.md).

## Cost

Its caller must repeat such a command.

## Test

`TestATrimFromBeforeARecoveryIsNotToBeSentAgain` in `internal/authority/state`.
