# Runs of format 1 that servers shortened differently overlap

## Found by

It was noted with [the work on abandoned runs](../replaced/abandoned-runs.md#what-is-left).

## How it showed

It follows from the code, and was not run. It takes a vouch that loses entries of 3835a9c or earlier, on servers with different snapshots. Their merged runs then have different boundaries. Reads stay right, but a repair from a peer or a move to the archive fails with an overlap until that server is emptied.

## Cause

Each server writes the run again up to its own snapshot, and merges are counted off from that run's end.

## Fix

It is not fixed. Two ways were considered, and neither was built.

Counting afresh where format 2 begins would give all servers the same boundaries. But clusters that have been upgraded have merged across that place, so a node of the released version and a new one would then disagree in the ordinary case.

Splitting a run where a peer's ends would heal it. But a merged run joins each stream's trimmed spans, so a split needs every stream's next number at that place, which only the state of that moment has.

## Test

None.
