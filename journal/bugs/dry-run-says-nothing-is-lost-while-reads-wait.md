# A dry run of `set accept-loss` said that nothing was lacking while reads waited

## Found by

An independent test of the fixes of `set accept-loss`, on real processes.

## How it showed

A lost run had held no event that was not saved elsewhere. The command printed only "No stream lacks an event that it should
hold", and reads went on waiting until it was run with `--accept-risk`.

## Cause

The answer listed only streams. A run or a bundle may be missing, and a run may need rewriting, though no stream has lost an event.

## Fix

The answer counts those pieces, and the command says that they need `--accept-risk`. The dry run does not store their stand-ins
by itself, because that gives up the ranges of the tokens that ended there, which a disk that comes back would still have.

## Cost

The answer and `Loss` have one more field.

## Test

`TestADryRunSaysThatARunIsMissingThoughItHeldNoEvent` in `internal/server`.
