# A read from a recent time failed while the archive was down

## Found by

An independent test of stored history.

## How it showed

`read --since` timed out for a time among a stream's recent events, though it would have returned no archived one.

## Cause

The search for the time ended at the first probe that failed, and its early probes fall among the archived events.

## Fix

The search first looks just after the archived runs. An event of any stream there that is early enough shows that they are all too early, and then nothing is asked of the archive. `group seek --since` does the same.
After a failed probe, as of a lost object, a read's search also goes on among the later events, and fails only if the answer may lie at or before that one. See [the rule](../local-work-first.md).

## Cost

A read from a time takes one or two more small pages from the disks, if its sets have an archive. One from a recent time no longer sends any request to the archive.
These are medians of 300 reads up to the first event, in three alternating runs on three busy cores, with small runs in a folder.

| Archived runs | Time | Before | After |
| --- | --- | --- | --- |
| 4 | Recent | 0.5 to 1.7 ms | 0.7 to 1.0 ms |
| 4 | Old | 1.2 to 1.7 ms | 0.9 to 2.8 ms |
| 40 | Recent | 0.7 to 2.1 ms | 0.3 to 0.6 ms |
| 40 | Old | 11 to 17 ms | 12 to 17 ms |

## Test

`TestAReadFromARecentTimeNeedsNoArchive` and `TestARecentTimeIsFoundWhileTheArchiveIsDown` in `internal/server`.
