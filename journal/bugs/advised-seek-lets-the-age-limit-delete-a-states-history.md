# A seek that names the inbox let the age limit delete a state's history

## Found by

An independent test of the changes to retention, before they were released.

## How it showed

A new pool with a state was moved to event 1,000. Its worker refused the bare number and advised the same seek with the inbox's checksum. The operator stopped the worker and ran that, and the age limit deleted all 1,000 events, which no snapshot included. A mistyped seek forward in that form could not be undone either.

## Cause

Retention took any cursor that names the inbox for one that a worker had stored. A seek can store the same bytes.

## Fix

From version 8 a pool remembers which blocks have their cursors from a seek, until a holder stores one. Such a block needs its whole partition.

We did not have workers store their cursor at every grant, since that would reset the age of a stuck block's cursor and forgive its failures. Storing the first snapshot before the advice would have covered only this story.

## Cost

A worker stores no cursor that it already has. So after such a seek the partition is kept until the block has handled one more event. The state has a new section of a byte for each pool, and one or two for each such block. A save writes one flag more at most. Until `upgrade finish`, such a seek counts at once, as in 0.7.0.

## Test

`TestASeekThatNamesTheInboxCountsOnlyOnceItsBlockHasGoneOn` and the seeks that `TestNoReaderIsPassedUnlessACommandIsForced` undoes, in `internal/testing/nodesim`.
