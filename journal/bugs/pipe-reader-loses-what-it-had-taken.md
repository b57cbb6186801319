# `feed --position-file` into a pipe lost what its reader had taken and not handled

## Found by

A reading of the journal and the code.

## How it showed

A reader that died while it handled the last event of a page lost that event, and one that queued its input lost its queue.

## Cause

A pipe shows that bytes were read, and nothing more. So the writer cannot know when a position is safe, and this was
[first called impossible to fix](../truth-for-readers.md). But the reader does know.

## Fix

`--print-positions` puts the positions into the output, and the reader saves them. Without it, `--follow` into a pipe or a socket is refused. A feed
that ends by itself saves only at a successful end, so a reader that dies on the way loses nothing, whatever it had queued.

| Other option | Why not |
| --- | --- |
| Let a follower save only when it is stopped | A service manager stops the reader at the same moment, with its queue |
| Save a position some seconds late | It guesses at the length of the queue |
| Refuse every pipe | A script that captures the output of a short feed is the commonest use, and would break too |

## Cost

Pipelines that follow must change. A long catch-up into a pipe begins again if it fails.

A reader that has taken the whole output of a successful feed, and dies before it has handled it, still loses that. Nothing is left of the
command by then. Such a reader needs `--print-positions`.

## Test

`TestFeedSavesNothingThatAPipesReaderMayStillHaveInAQueue` and `TestAFeedsReaderCanSaveThePositions` in `cmd/driftproof`.
