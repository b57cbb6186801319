# An object with a damaged index is never repaired

## Found by

An independent test of the fixes to storage.

## How it showed

One bit of an object's index was flipped. `set accept-loss` found nothing to do, and deleting the object, as `archive move` then advises, lost 1,000 readable events.

## Cause

`surveyRun` reports only the spans that it cannot read, and it reads them with the node's own index.

## Fix

It is open, and nothing has been tried. The node's index and the object's blocks give the original bytes, so the object could be written again.

## Cost

None yet.

## Test

The trial of this name in `knownbugs`.
