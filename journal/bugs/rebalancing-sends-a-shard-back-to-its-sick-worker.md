# Rebalancing sent a shard straight back to the worker at which it failed

## Found by

An independent test of the clients, which found it in two ways.

## How it showed

One worker could not reach the source of two of its shards. Each was moved to a sound worker, and its arrival got the other recalled and dealt to the sick worker again. With balancing by load one shard was enough, if the sound worker had only a busy one. Within 30 s the shard counted as failing everywhere, though it had failed nowhere else, and stayed at the sick worker for up to 14 minutes.

## Cause

A moved shard was protected only by its place in its holder's list. The next arrival took that place, and a list of one has no safe end. A grant of under 30 s clears no strike, so the strikes added up.

## Fix

Rebalancing passes over a block that has three strikes or more, until its grant has lasted the 30 s after which a recall clears them. A longer protection was rejected: after an outage of a source all shards have strikes, and a new worker would get none for that long. The rule needs cluster version 6.

Our first test had four workers, as the find did, and passed without the fix, since the two shards came to rest at different workers. With two it fails.

## Cost

After such an outage, rebalancing can wait 30 s. If the sound worker has no other block to give, the shard is tried at the sick one again every 30 s, which holds it up for about a second.

## Test

`TestShardsThatFailAtOneWorkerDoNotSendEachOtherBack` and `TestBalancingByLoadDoesNotSendAShardStraightBackToWhereItFails` in `internal/authority/state`.
