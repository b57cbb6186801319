# A roll call ended the session of a worker that had answered it

## Found by

An independent reading of the roll call, and then a trial with real workers. It was never released.

## How it showed

A script played a clone that had sent more renewals than its original, died, and was taken over. The original heard the roll call and renewed at once.
That renewal was confirmed, and the session ended 0.2 s later all the same.

## Cause

Only a renewal with a new number counted as an answer. But a clone has to connect again, and each try takes a number, so it is likely to be ahead.

## Fix

A renewal that acknowledges the roll call's change answers it, whatever its number. To count every renewal would let a dead worker's late request spoil its takeover.

## Cost

None, outside a roll call.

## Test

`TestARollCallIsAnsweredByARenewalWhoseNumberADeadCopyHasUsed`.
