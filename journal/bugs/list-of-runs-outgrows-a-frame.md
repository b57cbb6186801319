# A long history's list of runs did not fit a frame

## Found by

Running `a-year-old` with a made-up past of five years, which has 305,000 runs. Release 0.6.0 has the fault too, and at Harborline's rate would have met it after about ten weeks.

## How it showed

Each node asked each peer for all of its runs about once a second, for good. The peer spent a quarter of a core on the 27 MB, and the asker dropped the connection over the garbled frame.
The appends' p99 was 57 ms, where a year had 10. By reading, `set accept-loss`, the erasure of a node that has left a set, and a new disk beside an archive with no copies of indexes could not have ended.

## Cause

A list of runs was one frame, and 16 MiB hold about 186,000 names. The search for stand-ins asks for all of them once after a start, and tries again until that works.

## Fix

`set.ask`, through which all five callers go, asks for stretches of 8,192 archived runs. No message changes, so it works with a peer of 0.6.0.

## Tests

`TestAPeerListsMoreRunsThanAFrameHolds` failed before the fix.
