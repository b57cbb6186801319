# An object with a damaged index is never repaired

## Found by

An independent test of the fixes to storage.

## How it showed

One bit of an object's index was flipped. `set accept-loss` found nothing to do, and deleting the object, as `archive move` then advises, lost 1,000 readable events.

## Cause

`surveyRun` reports only the spans that it cannot read, and it reads them with the node's own index.

## Fix

The scrub, `verify` and the survey of `set accept-loss` now check an object's own index, and note damage there for the status. A node that has noted it
joins the object's blocks and its own index into a whole copy on its disk, and checks that. The archiver then puts it back, as it does any lost object of which a node has a copy.

Writing the run again from its events was rejected, since that can give other bytes and another name, and would leave the damaged object behind. Uploading
straight from the object was rejected too: a bad read in between would write over the only copy.

## Cost

The node needs room for one run. The scrub and the survey also fetch each object's index.

## Test

`TestAnObjectWithADamagedIndexIsWrittenAgain` in `internal/storage`.
