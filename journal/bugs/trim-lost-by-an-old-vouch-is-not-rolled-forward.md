# A trim that a vouch of 0.4.0 lost was not rolled forward

## Found by

An independent test of the suspicions that the journal had recorded.

## How it showed

After the upgrade, `describe` said that 200 events were kept. Equal reads gave 0 or 53 of them, as different nodes answered.

## Cause

Only a new recovery committed such trims again.

## Fix

From cluster version 6, the leader of a cluster that has had such a vouch has each node search its runs once. That reads every index, on one
core, while the set serves. Only spans that end before the vouch count, so no later event can be trimmed.

## Test

`TestTrimsThatAVouchOfVersion4LostAreRolledForward` in `internal/storage`.
