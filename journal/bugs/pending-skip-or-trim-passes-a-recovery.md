# A pending skip passed a recovery, and left out another event

## Found by

An independent test of [the fix for trims](pending-trim-runs-after-a-recovery.md).

## How it showed

A `group skip` was held up until a recovery had given its number to a new event. The group then left that event out.

## Cause

The rule did not count a skip among the commands that name a number.

## Fix

It does now. The same test held up a trim before it had taken any stamp, and we first thought that this could not be helped. It [could](trim-held-up-before-its-stamp-passes-a-recovery.md).

## Cost

Its caller must repeat such a skip.

## Test

`TestASkipFromBeforeARecoveryIsNotToBeSentAgain` in `internal/authority/state`, which failed before.
