# After a vouch, a position from before `upgrade finish` skipped events

## Found by

A review of the known issues.

## How it showed

In a test with two logs of one cluster, a position of the lost log was answered "unavailable" until the other had grown as
long, and was then accepted. The feed passed over the events that had taken its indexes.

## Cause

Only a position of version 4 [says which log it is of](old-position-skips-events-after-a-vouch.md).

## Fix

Two things show a lost log without that, and both now give `WRONG_CLUSTER`:

- The position lies past the log of a server that has just passed a barrier. So a feed that runs through the vouch, or
  resumes before the log has grown back, stops at once.
- The position has no lineage, though this log had version 4 at its index.

**One case cannot be fixed:** the feed first asks after the new log has passed the position, and that log was still at version 3
there. Take two feeds, one that read through index N before the vouch and one that read through N after it. A server of b4c77bc gives
them the same bytes if the service time is the same, which it can be, since that goes back with the log. The first must be refused and
the second accepted. Such a server answers until `upgrade finish`, drops any field that it does not know, and its vouch leaves no trace.
Refusing every earlier position would stop all feeds and groups at each upgrade.

## Cost

None.

## Test

`TestAnEarlierPositionOfAnotherHistoryIsRefused` in `authority/replica`.
