# A late start of `run` passed for the death of its guard

## Found by

An independent test, which started 150 commands at once on four busy cores. Release 0.6.0 has it too.

## How it showed

About a third exited with 137 and "its guard process has ended", where the manual gives 76 for a command that the lease's end has stopped.

## Cause

This is by reading. The start outlasted the first deadline, so `run` killed its guard as overdue. It then judged that death by the deadline of a later renewal.

## Fix

`run` remembers that it has killed the guard for the deadline, and exits with 76.

## Cost

None. Such a command is still stopped.

## Test

`TestAGuardThatIsKilledForBeingLateHasStoppedItsCommand` in `internal/guard`, which fails without the fix.
