# A second prune's bad upload replaced the only sound run

## Found by

An independent test of the fixes of backups.

## How it showed

Two prunes rewrote one run under the same name. The faster checked its upload and deleted the old run. The slower one's
upload then arrived with a wrong bit, and that prune was killed.

## Cause

A command overwrote a name that another had checked and relied on.

## Fix

The first upload of a name is conditional, with `If-None-Match`, and only what was read back as damaged is replaced. A
store that has no conditional writes behaves as before. In a folder the look and the rename are two steps, so two
writers can still meet within them.

## Cost

None.

## Test

`TestASlowerPrunesBadUploadReplacesNoSoundRun` and `TestPutNewReplacesNothingWhereTheStoreCanTell`.
