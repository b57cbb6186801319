# `set replace` waited while an archived object was lost

## Found by

It was a known issue.

## How it showed

An object was deleted from the archive, and a healthy node was replaced. The command waited until the loss was accepted.

## Cause

The new node counted as complete only once it had opened every object, since the old one might have the last copy. Nothing asked whether it had.

## Fix

During a change of members, a node that finds an object lost asks all its peers. If each has only the index, and the archive shows each the same loss, the object
no longer keeps the node from being complete. A peer that is silent, finds the object or has a copy still makes it wait. The status goes on naming the object.

That ended the change, but the command still waited for the new node to have no problem. It now ends, and says to delete no folder yet.

## Cost

Cluster version 6 has one more call between storage nodes. Before `upgrade finish` the command waits as it did.

## Test

`TestANodeThatHasNoCopyOfALostObjectIsReplaced` in `internal/server`.
