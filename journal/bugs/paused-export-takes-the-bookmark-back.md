# A paused copy of the export took the bookmark back, and events were exported twice

## Found by

A trial of the unreleased feature on real programs.

## How it showed

One copy was paused for 25 s just after it had created file 1. Another took the share, and wrote file 2. The first woke, and set the bookmark back to 1.
Once the old files had been taken away, a restart wrote file 2 again, which gave 300 rows for 200 events.

## Cause

The bookmark is replaced with no condition, and a quiet share's holder does not write it again.

## Fix

Whoever has written the bookmark looks for a later file, and writes it again if there is one. A new holder and one that has stored a file now share that loop.

A kill between a file and its bookmark still leaves the bookmark behind, until the share's next grant. To write the bookmark first would not help, since a file that was
never created looks like one that was taken away. So the manual says to leave the files beyond the bookmark while no copy runs.

## Test

`TestAHolderThatWasPausedLeavesTheBookmarkAtTheLastFile` in `cmd/driftproof-export`, which failed without the fix.
