# A disk that came back after `set accept-loss` never merged again

## Found by

An independent test of the storage sets, on real processes.

## How it showed

The node kept its old runs, reported that events "cannot follow" each other, and differed in `verify`.

## Cause

A stand-in has the digests of the runs that it stands for, so the node trusted those and saw no hole. A later stand-in marked one of their numbers again.

## Fix

Once in each incarnation, a node lists each peer's runs, and takes any stand-in that covers runs of its own. Those go to `abandoned`, apart from the last, which the stand-in's digest shows to be replaced. Copying every wider run instead would have skipped the comparison that guards merges.

## Cost

One listing of each peer after a start.

## Test

`TestANodeThatComesBackWithLostRunsTakesTheirStandIn` in `internal/storage`.
