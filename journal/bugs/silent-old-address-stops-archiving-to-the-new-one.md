# An old address that hung stopped archiving to the new one

## Found by

An independent test of archives and restores.

## How it showed

The bucket stopped answering, and the archive was moved away from it. No run reached the new address, and the status said healthy.

## Cause

Each round of archiving waited for the old place: for a minute to look for the new object there, and for ten more to list it.

## Fix

A round first asks each place that was left for its claim. One that takes over 3 s is left out of that round, in which every request to it fails at once, and the status names it. Changing only those two requests would not have been enough, since the retry of an unread object and the fetch of an index wait in the same way.

## Cost

During a move, one more request for each round. The collector deletes nothing while the old address is that slow.

## Test

`TestAnOldAddressThatHangsDoesNotStopArchiving` in `internal/storage`.
