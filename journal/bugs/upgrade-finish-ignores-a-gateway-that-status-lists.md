# `upgrade finish` overlooked a gateway that the status listed

## Found by

An independent test of the operator's tools.

## How it showed

An old gateway reached only the followers. The version was raised, and the gateway exited.

## Cause

The leader checks only the gateways that are linked to it.

## Fix

The command also refuses for an old gateway that any server lists. A direct call of `RaiseVersion` still has only the check of the leader.

## Cost

None.

## Test

`TestAnOldGatewayThatOnlyFollowersKnowStopsAnUpgrade`.
