# The advice after a trim was refused in a recovered cluster

## Found by

An independent test of the fixes for recoveries.

## How it showed

`read` advised going on from the first event that is kept, and that read was refused.

## Cause

[Such a read now needs a mark](unmarked-read-at-a-trim-point-skips-events.md), and the advice had not followed.

## Fix

The command and the manual name the mark `any`.

## Cost

None.

## Test

There is none, since only words have changed.
