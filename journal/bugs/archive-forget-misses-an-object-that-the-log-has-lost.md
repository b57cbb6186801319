# In a recovery, `archive forget` gave up an address that had the last copy

## Found by

An independent test of the fixes to storage.

## How it showed

A run that reached past the fork had been archived in the lost part of the log, and no node had its bundles. The archive was away at the vouch, so the operator moved it.
The old address returned just before `archive forget`, which succeeded. `set accept-loss` then trimmed all 200 events from before the fork.
The path was opened by [letting the archive move during a recovery](recovery-never-ends-if-the-archive-is-gone.md), which no release did.

## Cause

The refusal counted [only objects that overlap a committed one](read-only-archive-with-a-bad-block-cannot-be-forgotten.md), and the log had lost this commit.

## Fix

Every sound object with events that has not moved now counts, whatever the log says. The move copies all of those, even from a read-only address, so the refusal ends.
A damaged object never moves, so it still counts only if it overlaps a committed one. So one that is damaged, and whose commit is lost too, could still be given up, until [a later fix](archive-forget-gives-up-a-damaged-uncommitted-object.md).

Another draft counted every object, but only while a set had no complete node. It was dropped for a rule that does not depend on the nodes' reports.

## Cost

The command reads such objects in full, until it finds a sound one.

## Test

`TestAPlaceThatStillGivesAnUnmovedObjectIsNotOutOfReach` and `TestADamagedObjectHoldsItsPlaceOnlyUntilItIsRewritten` in `internal/storage`.
