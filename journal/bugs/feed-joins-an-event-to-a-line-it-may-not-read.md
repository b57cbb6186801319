# A feed into a file that it may not read joined an event to a half-written line

## Found by

A review of the known issues.

## How it showed

Root opened the output file with mode 0600, and the feed ran as another user. The file ended with half a line, and the
next run added its first event to that line.

## Cause

A feed that could not look at the end of its file only warned, and went on.

## Fix

With each position, such a feed saves the file's inode and its size after the last whole page. It resumes only into a file
that is empty or still has that size. The note is a file of its own, so that the release before can still read the position.

Cutting the file back to that size would need no operator, but would delete what another share or program had added. A line
feed before the first event would leave a short line that looks like an event.

## Cost

After a crash in the middle of its output, or when anything else has written to the file, such a feed stops until it may read
the file or is given an empty one. That holds for a file that the release before wrote, too.

## Test

`TestAFeedResumesIntoAFileThatItMayNotReadOnlyAtTheEndOfALine`.
