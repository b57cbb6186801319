# Newcomers slowed a fleet before the doors had closed

**This bug is only partly fixed,** and is a [known issue](../../README.md#known-issues).

## Found by

The storm simulation.

## How it showed

When 32,000 workers came within 5 s to as many on one core, the admitted ones lost up to half of their rate and were suspended, for as long as the run lasted.

## Cause

A door spared its CPU only once it was closed, a second or two after the flood began. By then the admitted workers' probes and retries kept the overload going.

## Fix

[A door with many renewals accepts last](../accepting-last.md#a-busy-door-does-not-wait-until-it-is-closed) even while it is open. About one seed in five still has suspensions.

## Cost

At such a door, a worker that needs a connection waits behind any newcomers while the door is short of CPU.

## Test

`TestNewcomersDoNotSlowTheWorkersThatWereAdmitted` in `internal/testing/stormsim`, and `TestADoorWithManyRenewalsAcceptsLastBeforeItHasAQueue` in `internal/pace`.
