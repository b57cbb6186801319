# Delete markers hid the newest backup, and then stopped all backups

## Found by

An independent test of the suspected bugs.

## How it showed

In a versioned SeaweedFS bucket, the 329th round of backup and prune succeeded, but a restore took the 328th for the newest. Every later backup failed.

## Cause

SeaweedFS counts delete markers toward a page of 1,000 keys, and calls the short page the last. Each prune leaves three markers. The backup did not check that its own state was listed.

## Fix

After each listing of a bucket, one request for versions asks whether any object follows the last one listed. If so, the listing of versions takes the other's place. That covers archives too, where a short listing could mislead an erasure or a move. A backup also fails unless its state is listed, which is the only guard if the keys may not list versions.

On the real store that was right but slow: a round of backup and prune went from 1 s to over 15 s. So a short listing is first tried again with a wider page, which SeaweedFS allows.

Deleting the markers was rejected. It takes deleting the old versions, which an operator keeps on purpose.

## Cost

One more request for each listing of a bucket, unless the store has refused it before.

## Test

`TestAListingThatDeleteMarkersHaveCutShortIsCompleted` in `internal/storage/archive`, and `TestABackupFailsIfTheStoreDoesNotListIt` in `internal/testing/operations`.
