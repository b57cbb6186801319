# One bit in an object's footer cost all its events

## Found by

An independent test of the fixes of repairs.

## How it showed

Every stream of the object could still be read whole, and `set accept-loss` trimmed all 3,000 events.

## Cause

The survey went through an object block by block only if the failure had been in a block. But reads use the node's own
copy of the index.

## Fix

It does so for any damaged object of which the node has the index, and gives up only what cannot be read. The first
version stopped there, and left the cluster degraded. The node that leads now also writes such a run again.

## Cost

None.

## Test

`TestAnObjectThatIsCutShortCostsOnlyTheStreamsAtItsEnd`, whose object has neither index nor footer.
