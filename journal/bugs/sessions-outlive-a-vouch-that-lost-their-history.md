# Sessions outlived a vouch that had lost part of their history

## Found by

An independent test of the clients.

## How it showed

Go, Python and TypeScript workers ran while the servers' disks went back a few seconds and the operator vouched for
them. Their sessions were older than the lost part, so they went on renewing. Workers kept their shards and stored
nothing more, `Acquire` hung, and a lease that had been granted in the lost part was still held beside its new holder.
The status said healthy.

## Cause

The session survived with a lower version, counter and next number than its worker had. The service took a version that
it had never reached, and answered appends and acquires `OUT_OF_ORDER`, which clients repeat without limit.

## Fix

From cluster version 4, the state keeps the index of the latest vouch. It ends a session from before that as soon as its
worker reports a change or a confirmed renewal that the log does not have. This needs nothing of the clients, so it
covers released ones too.

Ending every session at a vouch would be simpler. But a vouch for the right disks loses nothing, and the manual promises
that such an outage only suspends leases.

## Cost

A snapshot of version 4 has one more number.

What is left: a vouch before `upgrade finish`, or one that loses a worker's last appends and none of its renewals, which
is a loss of under a third of a lease. Its appends are then out of order for ever. The service cannot tell that from a
batch that has yet to arrive.

## Test

`TestASessionEndsIfAVouchHasLostWhatItsWorkerHeard` and `TestAVouchEndsNoSessionWhoseRenewalsWereAnsweredAndNotCounted`
in `internal/authority/state`.
