# `DriftproofNoSpareStorageNode` paged during a planned replacement

## Found by

An independent test of the operator's tools.

## How it showed

The alert paged while a live node of a sound set was replaced, although appends went on without any one of the four nodes.

## Cause

The rule took three well nodes of the four listed for a bare majority. Appends need a majority of the old members and one of
the new, and a node that is copying already stores bundles.

## Fix

The leader counts the spare nodes by that rule, as `set_spare_nodes`, and the alert uses it. It falls back on the old rule
while a leader of an earlier release gives no such figure.

## Cost

None. Operators must load the new `alerts.yml`.

## Test

`TestSpareNodesGoByBothListsOfMembers`, and `NoSpareStorageNodeDuringAReplacement` in `alerts_test.yml`.
