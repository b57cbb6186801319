# A leader whose own link crawls keeps the lead

## Found by

An independent test of [the fix for large appends on slow links](one-large-append-on-slow-server-links-never-ends.md),
on real processes.

## How it showed

Only the leader's link was limited, to 800 kbit/s. Behind one append of 3 MB, an append of one byte waited for over 25
s, though both followers were sound. Before that fix the leader gave way in 3 to 5 s. b4c77bc stalled too, in four runs
of five.

## Cause

An entry that gains 16 KiB in 10 s counts as progress, with no bound on the whole transfer.

## Fix

**It is still open, and no fix has been tried.** The earlier fix stays, since without it such an append never ends if
all links are slow. A leader could allow each entry a time by its size, give way after that, and allow twice as much if
its successor is as slow.

## Cost

None yet.

## Test

The expected failure `overload/leader-with-a-crawling-link-keeps-the-lead`.
