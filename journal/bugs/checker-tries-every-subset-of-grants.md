# The checker tried every subset of overlapping grants

## Found by

Seed 59 of the simulation, which found no linearization within a minute in one run of 12.

## How it showed

One shard was granted 300 times to a worker of a pool. Each of those calls counts from when the worker joined, so all overlapped.

## Cause

The model let a grant follow any lower token. A search that had passed over one grant tried each subset of the later ones before it came back. The first guess,
appends with unknown outcomes, was wrong: the simulation resolves those first.

## Fix

A grant must follow the next lower token that was granted. Every linearization has that order, so the same histories pass.

## Cost

None.

## Test

`TestHundredsOfOverlappingGrantsAreJudged` in `internal/testing/lab/check`.
