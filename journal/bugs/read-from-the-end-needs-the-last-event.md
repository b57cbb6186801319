# A read from the end needed the last event

## Found by

An independent test of the fixes to the archive. It was never released.

## How it showed

`read --last 0 --follow` printed nothing while the last event lay in an archive that was down, and failed once its loss had been accepted.

## Cause

To work with no majority, the command had come to find the end by reading the last event.

## Fix

It asks for a page from past the end, which has no event and says where the end is. That works with a stale read and with a server of 0.5.0. The command sees no pages, so the Go client does it, as `ReadOptions.FromNow`. Going back to `Describe` would have left stale reads broken.

## Cost

One more option in the Go client.

## Test

`TestAFollowFromNowAsksForNoEarlierEvent` in the root package, which does not compile without the fix. The trial failed before it and passed after.
