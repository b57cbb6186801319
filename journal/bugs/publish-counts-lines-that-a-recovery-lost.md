# `publish` counted lines that a recovery had lost

## Found by

An independent test of the commands.

## How it showed

A recovery lost three confirmed lines of a running `publish`. When its input ended, it printed "Lines published: 3". With an issued id, the second run that it advised was refused.

## Cause

It printed its own count. [The same fault of `append`](append-says-that-lines-lost-in-a-recovery-are-stored.md) had been fixed for `publish` only where a later line failed.

## Fix

Every way out goes through one report, which first asks the inbox how far the producer has come.

## Cost

One more request in each run. If the cluster fails just then, the command ends after `--timeout`.

## Test

`TestAPublishWhoseInputEndsAfterARecoveryCountsNoLostLine` in `internal/testing/operations`.
