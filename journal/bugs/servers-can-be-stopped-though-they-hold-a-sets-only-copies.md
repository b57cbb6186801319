# `member replace` freed servers that held the only copies of a set

## Found by

An independent test that followed up a suspicion from reading the code, on real processes.

## How it showed

The removal of a set to the servers was cancelled after its guest had arrived there. The servers were then replaced one by one, each command said that the old one could be stopped, and the guest was lost.

## Cause

`StillNeeded` skipped every set whose holder was not the servers, whatever its members were. See [the bug of `set cancel`](cancel-names-too-few-nodes-and-a-set-is-lost.md).

## Fix

A guest ends its change together with its host, and `StillNeeded` goes by the nodes that each set lists.

## Cost

None.

## Test

`TestAServerIsNeededByASetThatIsLeavingTheServers` and `TestAGuestStaysOnItsHostsNodesUntilTheHostLeavesThem`.
