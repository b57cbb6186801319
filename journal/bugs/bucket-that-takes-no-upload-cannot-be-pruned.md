# A bucket that took no upload could not be pruned

## Found by

It was left over from [an earlier fix](full-bucket-cannot-be-pruned.md).

## How it showed

A bucket with four full backups was far over its quota. `backups prune --keep 1` deleted three small states, failed, and left all the runs.

## Cause

No run was deleted before the prune's mark was stored, and the mark is an upload. It keeps an older backup that is still being taken from being listed without its runs.

## Fix

If the mark is refused even after the states have gone, the prune deletes the runs of earlier chains, which no backup that stays can use. It then tries the mark again, and
failing that deletes any state of those chains that has arrived meanwhile. A backup reads its runs after it has stored its state, so one of the two always sees the other.

If either is killed in between, an old backup may be listed that cannot be restored, until the next prune. It is one that the prune was asked to delete.
Within the chain that stays, space comes only from rewrites, which are uploads. So the prune still ends with an error if the bucket takes none.

## Cost

None.

## Test

`TestARepositoryThatTakesNoUploadLosesItsEarlierChains` in `internal/testing/operations`.
