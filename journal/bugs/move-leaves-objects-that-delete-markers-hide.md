# A move left objects that delete markers hid

## Found by

An independent test of the operator's tools.

## How it showed

After 20 erasures in a versioned SeaweedFS bucket, `archive move` succeeded and left an object behind.

## Cause

The store [cut its listing short](delete-markers-hide-the-newest-backup-and-then-stop-all-backups.md), and the move went by listings alone.

## Fix

Listings are now checked against those of the versions. Before it ends, a move also asks the old place by name for each committed object that has not arrived.

## Cost

One more listing for each move.

## Test

`TestAMoveTakesACommittedObjectThatNoListingShows` in `internal/storage`.
