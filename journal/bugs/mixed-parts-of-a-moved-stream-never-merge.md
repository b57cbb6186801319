# After a lost trim, a node may be unable to merge the runs of a stream that left its set and came back

## Found by

An independent test of [the fix for lost trims in parts](feed-passes-a-lost-trim-in-parts.md).

## How it showed

Streams moved to another set and back, and a vouch lost a trim that two of three nodes had carried out. A node that then
copied one of the third's parts could not merge, refused its peers' merges, and piled up runs until the streams were
trimmed again. It failed more widely before that fix.

## Cause

By reading: `fitTrimmed` looks only at the next span, so the first of two trimmed spans is given out whole before a
later part's events are seen.

## Fix

None: the bug is open, and no fix was tried. A merge could gather all of a stream's consecutive trimmed spans before it
cuts them.

## Cost

None.

## Test

None.
