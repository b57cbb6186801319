# A leader that could not reach a set stopped it for all doors

## Found by

An independent test of the storage sets.

## How it showed

The leader lost its links to the three sound nodes of a set. None of that set's shards took an append, and the status blamed the nodes.

## Cause

Only the leader's own polls say whether a set has stopped, and nothing compared them with what the other servers reach.

## Fix

Each door [tells the leader](door-cut-from-a-set-hangs-appends-while-healthy.md) which sets it cannot reach. The leader hands over to
a server that has for 3 s reached all the sets that its own door does, and a stopped one besides. That order has no cycle, and
every server is measured in the same way, so the lead stays when a set is really down.

The links to a stopped set are idle, and an idle connection to a machine without power looks sound. So a server's door makes
those connections afresh once a second.

## Cost

The set stops for about 6 s. While a set is stopped, each server dials each of its live nodes once a second.

## Test

`TestALeaderThatCannotReachASetGivesWay`, `TestTheLeadStaysWhenNoServerReachesASet` and `TestTheLeadGoesOnlyToAServerThatReachesMore`.
