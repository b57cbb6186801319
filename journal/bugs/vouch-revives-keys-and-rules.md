# A vouch brought back a revoked key and a removed retention rule

## Found by

A review of recovery, with trials on real processes.

## How it showed

The servers' disks went back to before `key revoke`, or before `retention remove`, and the operator vouched for them. The revoked
key read events again. The rule deleted events that were appended after the vouch.

## Cause

A restore treats a backup's keys and rules as suspect. A vouch can lose the same commands, and kept all that its log had.

## Fix

A vouch begins [an epoch](../epochs.md), which revokes the keys and drops the rules unless the operator keeps them.

## Test

`TestARecoveryRevivesNoKeyAndNoRule` in `internal/testing/operations`.
