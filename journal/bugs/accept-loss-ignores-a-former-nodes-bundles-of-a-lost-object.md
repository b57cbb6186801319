# `set accept-loss` ignored a former node's bundles of a lost object

## Found by

An independent test of the fixes to storage.

## How it showed

A node died with events in its open window, and was replaced. Their object was later lost. The command gave them up, and did not name the node.

## Cause

Former nodes were asked for bundles only if a whole run was missing, and not if its index was left.

## Fix

They are now asked about every lost event, so the loss is [refused](accept-loss-ignores-the-bundles-of-a-former-node.md) until the operator has put those bundles aside. That gives no event back.

## Cost

None.

## Test

`TestTheLossOfAnObjectIsRefusedWhileAFormerNodeHasItsBundles` in `internal/server`.
