# A repeat of a batch that had been given up was never answered, or was called a conflict

## Found by

An independent test of the fixes of storage.

## How it showed

`set accept-loss` trimmed a stream, and its HTTP worker sent a lost batch again unchanged. It got `UNAVAILABLE` for
good, or `CONFLICT` if the batch was just the last lost event.

## Cause

The comparison reads trimmed events while their bytes remain. After a loss no set has them, and an empty mark with the
last number was compared as if it were real.

## Fix

A trimmed event that cannot be read, or that may be such a mark, counts as gone. The answer is then `TRIMMED`.

## Cost

None.

## Test

`TestARepeatOfEventsThatWereGivenUpIsAnsweredTrimmed`.
