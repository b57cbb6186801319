# `set accept-loss` said that nothing was lost while no node had read the damage

## Found by

A reading of the survey.

## How it showed

A block was damaged on every node, or in the archive. Until a reader or the background check met it, the command listed nothing.

## Cause

A survey read only the runs' indexes, and the blocks of runs that were already suspected.

## Fix

The node that surveys a run checks all its blocks, in the archive too. If it finds damage, the next node's copy is read.

A run whose index no node could piece together was also replaced by a stand-in, though its sound parts could be read. The
command is now refused until the operator has moved those files away.

## Cost

The dry run and the command each read all of a set's history once, shared among its nodes. With a large archive that
takes hours, during which a set that has lost bundles cannot seal.

## Test

`TestABlockThatIsDamagedEverywhereCostsItsStreamNoEarlierEvent`, `TestADamagedBlockOfAnObjectCostsOnlyItsOwnStreams` and
`TestARunWhoseIndexIsDamagedEverywhereIsNotGivenUpWhileANodeHasIt` in `internal/server`.
