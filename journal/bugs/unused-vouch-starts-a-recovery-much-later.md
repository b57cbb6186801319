# A vouch that was never needed started a recovery much later

## Found by

An independent test of epochs and recoveries.

## How it showed

A server with a closed peer port was vouched for while the others had a leader. At the next restart of all, a recovery began with those
options. It revoked a newer key, and two workers held one shard.

## Cause

The server took silence for the absence of a leader, and its mark lasts until it hears one.

## Fix

An unsure server takes a vouch only while it reaches a majority of the voters, and none of them has a leader that it cannot hear. A vouch
that waits while its server has a leader lapses after 5 s. An operator must therefore start a majority before the first vouch.

That left a server that was rightly vouched for, and then stayed down until the next outage of all. [Its vouch now lapses too](vouch-of-an-absent-server-starts-a-later-recovery.md).

## Test

`TestAServerThatIsCutOffTakesNoVouch` in `internal/testing/nodesim`, and `TestVouchLapsesWhileItsServerHasALeader` in
`internal/authority/consensus`.
