# The command line created a pool named "/"

## Found by

An independent test of the doors.

## How it showed

`pool create "$NAME/"` with the variable not set made a pool that can never be deleted.

## Cause

The check refused a name only if it had another to suggest.

## Fix

It refuses such a name in any case.

## Cost

None.

## Test

`TestSlipsOfTheHandLeaveNothingBehind`.
