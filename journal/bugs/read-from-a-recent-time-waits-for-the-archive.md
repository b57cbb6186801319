# A read from a recent time failed while the archive was down

## Found by

An independent test of stored history.

## How it showed

`read --since` timed out for a time among a stream's recent events, though it would have returned no archived one.

## Cause

The search for the time ended at the first probe that failed, and its early probes fall among the archived events.

## Fix

After a failed probe the search goes on among the later events. It fails only if the answer may lie at or before the last one that failed. `group seek --since` has a search of its own, which still needs the archive.

## Cost

None while every probe succeeds.

## Test

`TestAReadFromARecentTimeNeedsNoArchive` in `internal/server`.
