# After a recovery, `append` said that lost lines were stored

## Found by

Independent tests of the manual and of settling. The second calls it `append-counts-lines-as-stored-that-a-recovery-lost`.

## How it showed

A recovery lost lines 101 to 200 of a live pipe. `append` ended with "Lines stored: the first 200, and no others". `publish` ended with a
conflict, and did not print its id.

## Cause

`append` counted what had ever been confirmed, and `publish` gave no advice for a conflict.

## Fix

After a lost lease, `append` searches the stream for the last event of its token, and says how many confirmed lines are gone. If it cannot
read the stream, it says so. The settlement would not do, since a lease with nothing pending is never settled. `publish` prints its id and
how to go on.

## Test

`TestAppendAndPublishSayHowToGoOnAfterARecoveryHasLostTheirLines` in `internal/testing/operations`.
