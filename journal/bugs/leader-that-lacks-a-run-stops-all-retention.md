# A leader that lacked a run stopped all retention in set 0

## Found by

An independent test of runs and full disks, on real processes.

## How it showed

No rule deleted anything while a server led that had no room for one run, though two others had every run.

## Cause

The leader asks its own node first, and another only after "unavailable". A missing or unreadable run gave an error with no code.

## Fix

A sweep that fails at a node is "unavailable", as a read is. The node still reports the failure as its problem. It costs nothing.

## Test

`TestANodeThatLacksARunSendsRetentionToAnother` in `internal/storage`.
