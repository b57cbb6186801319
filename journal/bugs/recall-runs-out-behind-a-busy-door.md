# A recalled lease was revoked while its worker waited for a busy door

The bug came back in release 0.7.0, and was fixed again. [The last section](#its-return) has that part.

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

The tests above still passed, because `TestASlowLinkGetsOnlyWhatItCarriesInAFewSeconds` moved to `internal/pace` with that commit, and its first answer met no queue.

A review of the design found the cause. A client took 3.5 MiB from its caller, and 128 MiB more for each second of its quickest answer. Behind twenty workers even the first answer
had queued for a tenth of a second or more. That passed for distance, and admitted a backlog of over a minute. Release 0.6.0 had multiplied by the measured rate.

The buffer now grows beyond 3.5 MiB only up to twice the credit, which follows what the door has answered. The flight is bounded by the credit in any case, so no rate falls.
A recalled lease's appends also go before the backlog of the client's other leases. These are runs of the storm `recall`, which has the trial's shape.

| | 20 workers, 40 recalls | 100 workers, 200 recalls |
| --- | --- | --- |
| Before | 5 to 11 lost in 70 s, in four runs | |
| The buffer follows the credit | None lost, and the last released after about 30 s | 126 lost |
| And recalled leases go first | All released within 10 s | All released within 30 s |

With real processes, the first change alone released all 40. A worker with one lease can still have 3.5 MiB of it pending, so below about 60 KB/s for each worker a recall runs out after its six lease times.
The Java, Python and TypeScript clients take a fixed 4 MiB, and so never had the fault.

The tests are `TestRecalledLeasesAreReleasedBehindAFullUplink` in `internal/testing/stormsim`, `TestARecalledLeaseSendsBeforeTheOthersBacklog`, and a case in `internal/pace/testdata/sender.txt`.
