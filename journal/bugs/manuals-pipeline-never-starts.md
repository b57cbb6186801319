# The manual's safe pipeline for a feed never started

## Found by

Running the lines of `docs/cli.md` in an empty folder. It was never released.

## How it showed

Every run failed with `cp: cannot stat 'F'`, and handled no event.

## Cause

The pipeline works on a copy of the position file, which does not exist before the first run.

## Fix

It first creates the file. An empty one means the feed's beginning.

## Cost

None.

## Test

`TestTheManualsPipelineKeepsThePositionOnlyIfItSucceeds` in `cmd/driftproof` runs the manual's own text.
