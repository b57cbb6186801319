# One large append on slow links between servers never ends

## Found by

An independent test of the fixes of giving way.

## How it showed

At 10 Mbit/s, an append of 4 MB that needs 7 s was not confirmed in 100 s, while the servers sent 205 MB. It stopped
nearly all other appends, and leaders stepped down. b4c77bc stalls too.

## Cause

It is not proven. The leader seems to send the entry again before it has arrived.

## Fix

It is still open, and no fix has been tried. The lead is to count arriving bytes as a follower's progress.

## Cost

None yet.

## Test

The expected failure `overload/one-large-append-on-slow-server-links-never-ends`.
