# A second restore refused a position with no way on

## Found by

An independent test of restores.

## How it showed

A reader ran once on a restored cluster, and the same backup was then restored again. The reader was told to start again, though it had had only events of the backup.

## Cause

Each page gives a position the present cluster's epoch, and two restored clusters know nothing of each other.

## Fix

Both have the log through the backup. So a restored cluster's refusal of an unknown position also gives that position cut at its own fork, with a mark that names the lost events, and its refusal of an unknown mark gives that mark.
It says that they hold only for another restore of the same backup or a later one. The cluster cannot check that, so it never goes on by itself.

A position has no room for a second epoch. The notes beside the backups could name earlier restores, but are missing when a backup has been copied, and lack the epoch that a cluster draws later.

## Cost

The operator must know which backup the first restore took. After one of an earlier backup, the offered position would skip events, so that case still needs a restore of the database or a rebuild.

## Test

`TestAFeedGetsEachEventOnceWhenARestoreIsDoneAgain` in `internal/testing/operations`.
