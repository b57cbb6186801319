# `set replace` could still wait while an archived object was lost

## Found by

`TestANodeThatHasNoCopyOfALostObjectIsReplaced`, which failed in 2 of 8 runs on crowded cores.

## How it showed

The old node was dropped, but the new one never counted as having a copy. So `set replace` would have waited until the loss was accepted.

## Cause

It came with [an earlier fix](set-replace-waits-while-an-object-is-lost.md). A node passed over a lost object only while a change of members was under way, and looked twice a second. But a change whose old node reports
a problem ends on the word of the two nodes that stay. If those looked first, the new node found no change any more. A restart of the new node had the same effect.

## Fix

A node passes over a lost object whenever every peer confirms the loss and has only the index. That makes it no more complete than a node which had opened the object before it was lost.

## Cost

A node that starts beside a lost object asks its peers about it, [at growing intervals](lost-object-has-the-archive-listed-without-pause.md), for as long as one does not confirm the loss. The status goes on naming the object.

## Test

The same test now also restarts the new node after the change. It fails every time without the fix.
