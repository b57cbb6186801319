# Three clients did not say how to get past a trimmed inbox

## Found by

An independent test of the four clients.

## How it showed

The Java, Python and TypeScript readers stopped at a trim, but their errors lacked the `pool seek` that the manual promises.

## Cause

They passed on the read's error unchanged.

## Fix

All four give the whole command. Only an error of the inbox's own read gets it. Go's reader had also added it to a `TrimmedError`
of the function, whose number belongs to another stream.

## Test

The conformance rule `ATrimmedInboxSaysHowToGoOn`, for all four clients.
