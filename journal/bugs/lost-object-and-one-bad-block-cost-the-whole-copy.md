# A lost object and one bad block cost a node's whole copy

## Found by

An independent test of the fixes of repairs.

## How it showed

An object was lost, and the one node that still had its run had a flipped bit. Nine streams of ten could be read whole,
and `set accept-loss` trimmed all ten.

## Cause

Only a sound copy counted against a lost object.

## Fix

The spans that a node can read in a damaged copy are not given up.

## Cost

The leader keeps the spans of lost objects in memory during a survey. In the trial the cluster was still degraded
20 s after the loss was accepted, with the kept events on that one node.

## Test

`TestALostObjectCostsOnlyWhatADamagedCopyLacks`.
