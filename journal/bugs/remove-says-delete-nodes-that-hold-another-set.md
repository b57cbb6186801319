# `set remove` said to delete nodes that held another set

## Found by

An independent test of the storage sets, on real processes.

## How it showed

Set 1 lived on the nodes of set 2, whose removal into set 3 was cancelled after an erasure. `set remove 3` then said to delete the nodes of set 3, and all 156 events of set 1 went with them.

## Cause

Set 1 had ended its change before its host, and was on its way back. The command looked only at the sets that set 3 was the holder of. See [the bug of `set cancel`](cancel-names-too-few-nodes-and-a-set-is-lost.md).

## Fix

A guest ends its change together with its host. A removal does not end while another set has its nodes as members, and the command waits until no set lists them.

## Cost

As for [the bug of `set cancel`](cancel-names-too-few-nodes-and-a-set-is-lost.md).

## Test

`TestAGuestStaysOnItsHostsNodesUntilTheHostLeavesThem`, `TestARemovalDoesNotEndWhileAnotherSetHasYetToLeaveItsNodes` and `TestCommandsKeepTheNodesOfAnotherRemovedSet`.
