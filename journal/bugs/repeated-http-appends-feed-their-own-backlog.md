# Appends over HTTP timed out behind a backlog, and their repeats kept it growing

## Found by

An independent test of [large appends on slow links](one-large-append-on-slow-server-links-never-ends.md). The trial that was written for that known issue showed the cause.

## How it showed

Eight HTTP writers each made one append of 3 MB, and repeated it when they were told `UNAVAILABLE`, as the rules for a client say. The servers' links were capped.

| Real processes, on a busy machine | Before, one run each | Now, two runs each |
| --- | --- | --- |
| 20 Mbit/s, through one gateway | Not done in 200 s. A bystander's wait grew to 51 s | Done in 26 s and 26 s |
| 20 Mbit/s, each try through any of four doors | Not done in 200 s | 25 s and 26 s |
| 6 Mbit/s, likewise | Not done in 200 s. A bystander waited over 128 s | 60 s and 80 s |
| 20 Mbit/s from the gateway to a storage set instead | Six of eight not done in 120 s | 30 s with no repeat, in one run |

The first three rows include about 4 s for the cluster's start.

## Cause

A door gave every call 10 s, a limit that was meant for the wait for a leader. The append stayed in its queue after that, and its repeat joined it there.
Once the backlog was longer than 10 s, no copy could be answered in time, and each writer added another copy every 10 s.

## Fix

A call that appends or publishes outlasts the 10 s for as long as its set's queue moves (`door/patience.go`). A queue moves if one of its bundles was answered in the last 5 s,
or if a bundle or a log entry is still crossing a slow link. Bundles are answered in order, so the wait ends. A call still ends within 10 s of the last progress.

| Another way | Why not |
| --- | --- |
| A longer timeout | A longer backlog does the same, and every outage would be reported later |
| A repeat takes over its earlier copy, and gets that one's answer | The repeat may come to another door, or in another request. It could also be told "stored" after its lease had ended, where the guarantees say "fenced" |
| A repeat waits for its earlier copy, and is then sent | The backlog stays bounded, but if it is longer than 10 s no writer ever hears an answer |
| The door takes back an append whose caller has gone | Most of the backlog is already at the leader |

## Cost

One atomic store for each bundle. Other appends still wait behind the backlog, since the log has one order. A caller that has a short timeout of its own, and then repeats against rule 10, still adds copies.

## Test

`TestACallOutlastsItsTimeoutOnlyWhileItsBacklogMoves` in `internal/door`. It uses set 0. On real processes, a gateway that was cut off from another set still answered `UNAVAILABLE` after 10.0 s.
