# A spare file with a bad block failed one run after another

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

A write to a reused file failed. The draft was removed, became a spare again, and failed the next draft too.

## Cause

A reused file counted as sound if the sync at its close succeeded. That says nothing of an earlier write, and Linux reports a failed sync only once.

## Fix

A reused file of which a write or a sync has failed is deleted.

## Cost

None.

## Test

`TestASpareThatFailedAWriteIsNotUsedAgain`.
