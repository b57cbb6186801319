# `set accept-loss` deleted bundles that had no verdict

## Found by

The author of [the fix that keeps verdicts](accept-loss-gives-up-a-window-that-a-node-holds.md), who listed it as a known issue.

## How it showed

A node was away while a window was sealed before `upgrade finish`, and the other two disks were lost. The command gave up that
window's events, and the node then dropped their last copy.

## Cause

Version 3 drops a window's verdicts at the seal. So does version 4 once [its bound](outage-that-is-over-keeps-the-next-window-from-being-saved.md)
is full. A node drops its bundles as soon as it has a run for them, and a stand-in counts as one.

## Fix

Before it changes anything, the command tells each node which numbers are lost. The node copies each bundle that has no verdict,
and claims one of those numbers or has a block's save, to the folder `abandoned`. If it cannot, the command is refused and names
the node. An erasure waits until the operator has removed the file. At first it deleted the file, and with it the last copy of events that nobody had asked to erase.

From version 5 the bound is no longer reached. A node that has lacked a sealed window's run for 2 s writes the verdicts to its bundle log, where
they stay and go with the bundles, and no longer asks the state to keep them. Writing every verdict with the next sync would also cover those 2 s, but
would cost every append bytes for the sake of a node that is behind. What follows is about windows that were sealed before then.

**The events are still not served, and no fix can serve them.** A node stores a bundle before the log judges it. Take two bundles
that claim the same number with different payloads, of which the node has only one. Its disk is the same whichever counted, and
the verdict and the run that would tell are gone. Serving the bundle could thus give a payload that was refused in the place of
one that was confirmed. A block's save does not even have its numbers. Nor can version 3 be made to keep verdicts, since servers
of the released program must have the same state.

A refusal was the other option. Its only way out would be to move the node's bundle log away, and with it the bundles that do
have verdicts.

## Cost

A node needs room for a copy of those bundles, which stays until the operator deletes it.

## Test

`TestANodeThatStoresNoRunsKeepsItsBundlesVerdictsItself` and `TestAnErasureWaitsForAbandonedBundles` in `internal/storage`.
