# `set accept-loss` ignored the bundles of a former node

## Found by

An independent test of the suspected bugs.

## How it showed

A node died before its window was sealed, and was replaced. Later the set lost its disks. The events were given up, though that node ran and had them all.

## Cause

Only members were asked for the bundles of sealed windows.

## Fix

Former nodes are asked too. If the state or any node has kept the verdicts, the run is made again from their bundles. Otherwise [no fix can serve them](accept-loss-deletes-bundles-that-have-no-verdict.md), so the loss is refused until the operator has put that folder aside. That is the case that was found.

The first attempt sent former nodes the members' calls as they were. Those wait for a ledger, which a former node never gets.

## Cost

Once events are lost, the command needs the new release on any former node, and with an archive on every member.

## Test

`TestALossIsRefusedWhileAFormerNodeHasItsBundles` and `TestAFormerNodesBundlesMakeALostRunAgainIfTheirVerdictsAreKept` in `internal/server`.
