# `group create` accepted `scans*` for a group that reads `scans`

## Found by

An independent test of the readers, on real processes.

## How it showed

The command succeeded, and the group went on without `scans-hr/1`.

## Cause

Only the prefixes' stems were compared, so that `scans` could stand for a group that an upgrade had rewritten as
`scans*`.

## Fix

From version 4 on, the prefixes must be equal. A group from before version 4 that reads `scans*` still takes `scans`,
since the state does not say which groups were rewritten.

## Cost

It is a rule of apply, and so begins at version 4.

## Test

`TestAGroupIsNotCreatedAgainWithAnotherReach` in `authority/replica`.
