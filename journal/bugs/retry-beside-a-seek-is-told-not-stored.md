# A retry of a stored batch was told that it was not stored

## Found by

An independent check of clients' records.

## How it showed

A batch with a cursor was sent again while an operator set the shard's cursor. In about one round in four the answer was
a conflict.

## Cause

Apply found the append to be a repeat, and a server then compared it with a later state. It took the sought cursor for
that of the last append.

## Fix

The comparison names the token, and the answer is that it is fenced if that has ended. `Settle` then gives the truth.

## Cost

None. The protection needs both the door and the server to be of this release.

## Test

`TestARetryBesideASeekIsNeverToldThatItWasNotStored`.
