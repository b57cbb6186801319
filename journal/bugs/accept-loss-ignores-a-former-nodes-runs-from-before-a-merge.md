# `set accept-loss` ignored a former node's runs from before a merge

## Found by

An independent test of the operator's tools.

## How it showed

A former node had 200 events in a run that the set later merged and archived. The object was lost. The command asked that node, and gave the events up.

## Cause

A former node's runs were taken only if they covered all of the run that could not be read. Two more faults had the same effect. A node counted an object as unread only if one of its own reads had failed. And any failure to copy a bundle passed for its absence.

## Fix

Such runs now serve like the archive's other objects: their events are read up to the last cut that both have, and the run is written again. A node looks for the object when it is asked to take copies. It asks which bundles the former node has before it copies them.

The first attempt passed its test, which restarted the nodes, but still listed the loss on real processes. That showed the second fault.

## Cost

Each block that is read from a former node fetches up to 1 MiB.

## Test

`TestAFormerNodesPartOfAMergedRunGivesItsEventsBack` in `internal/server`, and `TestABundleThatCannotBeCopiedFromAnotherNodeDoesNotCountAsMissing` in `internal/storage`.
