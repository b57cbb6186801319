# A witness of 0.5.0 counted as knowing the leases

## Found by

An independent test of the fixes for recoveries.

## How it showed

The data and the records went back just before the upgrade, with no reboot. After the vouch, a shard was granted again 17 s into a lease of ten minutes.

## Cause

[A recovery trusts](recovery-forgets-a-long-lease-with-the-records.md) the memory of a server with a witness, but 0.5.0 kept no lease beside that.

## Fix

A server whose disk is in doubt counts as having no witness if an earlier release wrote that.

## Cost

Such a recovery waits an hour by default.

## Test

`TestAWitnessOfTheEarlierReleaseProvesNoMemory` in `internal/authority/consensus`.
