# Numbers were used again when all servers rebooted on old disks

## Found by

An earlier reading of the assumptions. It was a known issue of 0.5.0.

## How it showed

Three servers booted from earlier images of their data folders. They elected a leader, and confirmed another event under a number that they
had confirmed before. A gateway that knew better could dial too late.

## Cause

Only the witness said how far a log had come, and it does not outlast a reboot.

## Fix

Each server [keeps a copy of the witness in its record](../witness-in-the-record.md), which that entry weighs and prices. If the records go
back too, the first leader gives gateways [6 s](inquiry-ends-before-dead-links-time-out.md) to dial.

## Test

`TestRecordsNoticeThatAllDisksWentBackInAReboot` in `internal/authority/consensus`, and `TestOnlyTheRecordsKnowThatAllDisksWentBack` in
`internal/testing/nodesim`. The same package has `TestOnlyAGatewayThatDialsLateKnowsThatAllDisksWentBack`.
