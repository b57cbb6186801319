# `set accept-loss` gave up a former node's whole run for one bit

## Found by

An independent test of the suspected bugs.

## How it showed

The last copy of a run was on a replaced node, and had one wrong bit. All ten of its streams were trimmed.

## Cause

The members passed over a damaged copy in silence.

## Fix

They copy it with its damage, and it is then salvaged like a member's. If its index is damaged, or it would replace events that can be read, the loss is refused and the file is named. See [searching before a loss](../searching-before-a-loss.md).

## Cost

Once events are lost, the command needs the new release on any former node, and with an archive on every member.

## Test

`TestAFormerNodesRunWithAWrongBitCostsOnlyThatBlock` in `internal/server`.
