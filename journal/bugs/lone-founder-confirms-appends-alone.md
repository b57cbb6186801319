# A server that was founded with only itself confirmed appends alone

## Found by

The tests of the fix for [founders that differ](founders-with-different-members-split-the-cluster.md).

## How it showed

Server 1 was founded with only itself, and the others with all three. It led and confirmed appends, while the others ignored it and elected no leader.
The status advised emptying the folders of the servers that were founded wrongly, which would have lost those appends.

## Cause

A server that is founded with only itself is a whole cluster.

## Fix

If its config lists the others, it already waits for them, and never leads. If its config lists only itself too, it cannot be kept from leading: until
a message arrives, it has exactly the inputs of a cluster of one server, which must confirm appends. Stopping it at such a message would come too late, and would let
any wrongly founded server stop a sound cluster.

There is still only one history, since the others need to hear it before they vote. The advice was the only way to lose it. When only one side has had a leader,
the status and the log now say to keep that side's folders, and to add the others to it.

That left the lone server confirming appends, on the premise that an id says nothing. [Since then](../founding-once.md), a generated id names its founders, so `found` refuses this. Under an id that a user
chose, it is refused too, unless `--alone` says that the cluster has one server. Loopback was exempt at first, to spare test scripts. A server that was founded alone
listens for a second first, and stops leading once it meets another founder.

## Cost

A cluster of one server whose id a user chose needs `found --alone`, and a second more at its first start.

## Test

`TestRemedyKeepsTheFounderThatLedAlone` and `TestLoneFounderStopsLeadingOnceItMeetsAnother` in `internal/authority/consensus`, and
`TestOnlyTheServersThatInitWasGivenCanFoundItsCluster` and `TestALoneFounderMustSayThatItIsAlone` in `cmd/driftproof`.
