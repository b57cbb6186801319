# An id that was never a member was refused as removed

## Found by

The simulation, at seed 585, once in 22 runs. No release had this bug.

## How it showed

`member add` timed out, the new server was vouched for, and the servers restarted. The next `member add` of that server
was refused, as if it had been removed.

## Cause

[The fix for reused ids](reused-id-is-not-heard.md) retires each id that has an entry of an earlier term in the roster
and is no member. A vouch enters a server there even if it has never been a member.

## Fix

An entry that a server made for itself counts only at the moment when the cluster begins to retire ids, since it may
then stand for a removal by an earlier release.

## Cost

None is known.

## Test

`TestIDThatWasNeverAMemberIsNotRetired`.
