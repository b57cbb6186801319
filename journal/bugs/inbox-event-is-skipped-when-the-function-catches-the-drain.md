# An inbox's event was skipped if the function caught its cancellation

## Found by

An independent test of the four clients.

## How it showed

A function that caught every error, and then returned no items, lost the event in hand at a clean stop.

## Cause

The Go, Python and TypeScript readers stored the cursor even if the block had begun to drain during the function.

## Fix

They drop the result in that case, as Java's reader did. Go's also does so once the context of `WorkBlocks` has ended, since a
function may see that a moment earlier. The next holder handles one event again.

## Test

The conformance rule `AnEventWhoseFunctionWasInterruptedIsHandledAgain`, for all four clients.
