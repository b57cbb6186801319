# The status missed a gap beyond a share's next event

## Found by

A review of what the journal had left open.

## How it showed

A trim passed a stopped group in a stream that came after the share's next event, and the status named nobody.

## Cause

The leader read only the next event of each share.

## Fix

For a share that stands still, it also reads the next event of each stream that has been trimmed since the share's position, 64 at each look.

## Cost

That many more small reads for a group. Among very many trimmed streams the search takes long.

## Test

`TestTheStatusNamesAGroupWhoseGapLiesBeyondItsNextEvent` in `internal/testing/nodesim`.
