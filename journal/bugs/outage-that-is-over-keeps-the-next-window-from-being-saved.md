# After an outage, the next window could not be saved from a returning node

## Found by

An independent test of the fix that lets `set accept-loss` save a returning node's bundles, on real processes.

## How it showed

Node 5 was away for 20 windows and caught up. Node 4 then stopped with 100 confirmed events, their window was sealed,
and the disks of 5 and 6 were lost. `set accept-loss` gave up all 100. Without the earlier outage it saved them.

In the same test, a node was away for more than the 16 windows that are kept. The dry run said that no stream lacks an
event, while reads waited until `--accept-risk` was given.

## Cause

The state releases the verdicts of sealed windows only at a seal, where a silent node counts as having copied nothing.
So the 16 places stay taken by windows that every node has.

## Fix

**Both are still open.** A step that releases verdicts without a seal was written, but it has no test and has not been
taken in.

## Cost

None yet.

## Test

The expected failure `record/outage-that-is-over-keeps-the-next-window-from-being-saved` shows the loss.
