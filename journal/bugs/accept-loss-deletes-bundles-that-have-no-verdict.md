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
the node. The next erasure deletes the file, since the operator has given those events up.

**The events are still not served, and no fix can serve them.** A node stores a bundle before the log judges it. Take two bundles
that claim the same number with different payloads, of which the node has only one. Its disk is the same whichever counted, and
the verdict and the run that would tell are gone. Serving the bundle could thus give a payload that was refused in the place of
one that was confirmed. A block's save does not even have its numbers. Nor can version 3 be made to keep verdicts, since servers
of the released program must have the same state.

A refusal was the other option. Its only way out would be to move the node's bundle log away, and with it the bundles that do
have verdicts.

One case is apart from this. The new node of a `set replace` that a vouch has lost is in no list, so
[the cluster cannot know of its copy](accept-loss-ignores-copies-on-nodes-of-another-set.md). The command leaves its disk alone.

## Cost

A node needs room for a copy of those bundles, which stays until an erasure or until the operator deletes it.

## Test

`TestBundlesThatHaveNoVerdictOutlastAnAcceptedLoss` in `internal/server`.
