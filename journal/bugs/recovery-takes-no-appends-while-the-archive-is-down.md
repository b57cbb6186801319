# After a recovery, no set takes appends while the archive is down

## Found by

An independent test of the suspected bugs.

## How it showed

Two servers lost their disks while the bucket was down. After the vouch, appends waited until the bucket was back.

## Cause

A node lists the archive before it enters the new epoch. A rewritten object may be the only record of a trim that the log has lost.

## Fix

It is not fixed, and is a known issue. Entering the epoch first would skip those trims. They can be committed again only while the state still has each
stream's end at the fork, and before new appends have used those numbers. A node cannot tell from its own disk that there are none, since another node may have done the rewrite.
The status names the archive as the cause, and the manual no longer says that `set drain` helps. An operator can [end the wait](recovery-never-ends-if-the-archive-is-gone.md) by giving the address up.

## Test

`TestKnownBugARecoveryWaitsForTheArchive` in `internal/storage`.
