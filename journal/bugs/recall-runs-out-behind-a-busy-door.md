# A recalled lease was revoked while its worker waited for a busy door

**This bug has come back, and is open.** It has shown again since 5d6b39a5, which is in release 0.7.0. [The last section](#its-return) has what is known.

## Found by

An independent test of overload.

## How it showed

20 workers filled a gateway's uplink of 40 Mbit/s, and 40 of their shards were recalled. Each handler began to release at once. Yet up to 15 leases were revoked, and up to 1,282 appends refused.

## Cause

A recall was revoked after one lease time, and a release is sent only once the lease's appends are answered. Credit is counted in bytes, and the 64 MiB that it allowed took 13 s.

## Fix

The Go client's backlog is now [bounded by time](renewals-wait-behind-own-appends-without-udp.md), which was enough for this case and also works in a cluster at version 3.

A backlog that was taken before the door slowed down can still outlast a recall. So from version 4 a renewal can say `flushing`, which gives the session's recalls another lease time. The Go client says so while a lease that was recalled a quarter of a lease ago is being released. It stops if any recall has gone unheeded for a lease time, so a stuck handler keeps its shard for two lease times at most.

The earlier release refuses a renewal with a field that it does not know, so the client sets the field only after a recall marked `extendable`. A door that has yet to hear of version 4 clears it.

The Python and TypeScript clients [set it too](load-revokes-a-recall-while-the-worker-waits.md).

## Cost

Two new fields. Under overload, rebalancing and `pool pause` wait for the flush instead of revoking.

## Test

`TestARecallWaitsWhileItsWorkerIsFlushing` in `internal/authority/state`, the tests in `internal/client/holder/recall_test.go`, and `TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds` beside them.

## Its return

Commit 5d6b39a5 replaced the Go client's rules of sending. Release 0.6.0 lost no lease in this case, and two runs of 0.7.0 lost 30 and 32. A run on the way to 0.8.0, on three shared cores, lost 49 and released 14.
With a fifth of the load, all 40 were released.

The tests above still pass, because `TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds` moved to `internal/pace` with that commit, and no longer runs the whole client.
The cause has not been traced, and no fix has been tried. The trial `recall-runs-out-behind-a-busy-door` in `knownbugs/testdata` shows it, and it is a [known issue](../../README.md#known-issues).
