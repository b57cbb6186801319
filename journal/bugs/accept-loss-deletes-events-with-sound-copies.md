# `accept-loss` deleted events of which each had two sound copies

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

One bit of a run flipped on each of three servers, each in another block. Every stream still read whole, but no node could repair its copy. `set accept-loss --accept-risk` trimmed all 3,000 events.

## Cause

A repair took only a whole, sound file from one peer. A survey left out every run that was suspect, and so saw a hole as wide as the run.

## Fix

A node that finds no whole copy writes the run again from its own sound blocks, and reads the other events from its peers. It checks them against its index. Unlike copying blocks, that also works when the nodes have merged or trimmed differently.

A survey reports the spans that a damaged run can still give. So a block that is damaged on every node costs only the streams in it, and the run is written again once those are trimmed. The same holds for a damaged block of an archived object, which cost all of the object's streams.

Two cases still cost more than the fault did. A stream in such a block, or in a lost run, is trimmed from its start. A run whose index is damaged on every node is given up whole.

## Cost

Only a repair that had failed does more work. It uses the calls that reads use, so it works beside the earlier release.

## Test

`TestARunThatIsDamagedInAnotherPlaceOnEachNodeIsMended` and `TestABlockThatIsDamagedOnEveryNodeCostsOnlyItsOwnEvents` in `internal/storage`, and `TestADamagedBlockOfAnObjectCostsOnlyItsOwnStreams` in `internal/server`.
