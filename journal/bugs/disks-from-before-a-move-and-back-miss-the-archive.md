# Disks from before a move and back miss the archive

## Found by

An independent test of the storage fixes.

## How it showed

An erasure rewrote an object, the archive moved to a folder and back to its bucket, and all disks went back to before that. After the recovery, reads failed. The manual said to repeat the last move, which did nothing, and `set accept-loss` was refused.
We then moved the archive to the same address with a slash added. After that, `set accept-loss` listed and gave up all 30 events of a stream that had never been trimmed. Release 0.5.0 was not tried.

## Cause

It is inferred from the messages. The log names the first subfolder, and the objects are in the third. A move to the address that the log already names is taken as done, so nothing looks for a later subfolder there.
Why the move to another spelling did not take that subfolder over was not traced.

## Fix

None has been tried, and it is open. Repeating both moves in order brought the 30 events back, so the manual now says that. Without the erasure, and with folders alone, repeating the last move was enough.

## Test

The trial `disks-from-before-a-move-and-back-miss-the-archive` shows the failed reads, and not the accepted loss.

The trial's mock was at fault for the failed reads, and the trial is gone. [The loss that remained](accept-loss-takes-a-refused-listing-for-no-folder.md) is fixed.
