# A backup waited for a storage node that could not seal

## Found by

An independent test of backups.

## How it showed

One node of each set had a full disk. Every try of every server failed after 30 s, though the other nodes had
everything.

## Cause

A node waited at least 30 s for its runs, which was all the time that the server gave the whole try.

## Fix

The server gives a node 5 s to begin, and then asks the next. Since all may need longer to seal, it goes round up to
eight times.

## Cost

Readers ask a node that was late last, for a while.

## Test

`TestABackupAsksAgainWhenANodeDoesNotBegin`.
