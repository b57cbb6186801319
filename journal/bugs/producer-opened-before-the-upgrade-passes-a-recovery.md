# A producer that was opened before the upgrade passed a recovery

## Found by

An independent test of the fix for [an outbox that relayed a lost notice](outbox-relays-a-lost-notice-and-skips-a-confirmed-one.md).

## How it showed

A named producer ran through `upgrade finish`. A later recovery lost an event of its source, and the producer stored it all the same.

## Cause

At version 5 a producer learns no epoch, and a publish that named none was always taken.

## Fix

After a recovery at version 6, a named producer must name that recovery's epoch. Apply, the doors and the Go client share the rule, which is
`Producer.IsStopped` in `internal/inbox`. The other three clients needed no change. A door refuses the Go client of 0.5.0 itself, since that would send a fenced publish again for ever.

Having clients look the epoch up after the upgrade would have missed one that is idle until the recovery, and a publish that a gateway sends again.

## Cost

After such a recovery, clients of 0.5.0 cannot publish under a name, and a caller over HTTP or gRPC must send its mark. Issued ids are not affected.

## Test

`TestARecoveryFencesANamedProducerFromBeforeTheUpgrade` in `internal/authority/state`, and `TestARecoveryStopsAProducerFromBeforeTheUpgrade` in
`internal/client/producer`.
