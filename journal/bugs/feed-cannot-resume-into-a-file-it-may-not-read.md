# A feed could not resume into a file that it may not read

## Found by

An independent test of the fixes for smaller promises.

## How it showed

Root opened the output file with mode 0600, and the feed ran as another user. Once the file had a line, the feed failed
with "permission denied". No release had this bug.

## Cause

[The fix for half-written lines](resumed-feed-glues-an-event-to-a-torn-line.md) opens the output again for reading, and
took any failure as fatal.

## Fix

A feed that may not read its output says so, and goes on.

## Cost

Such a feed could still join an event to a half-written line, so [a later fix](feed-joins-an-event-to-a-line-it-may-not-read.md) replaced this one.

## Test

`TestAFeedResumesIntoAFileThatItMayNotReadOnlyAtTheEndOfALine`.
