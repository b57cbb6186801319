# A recovery cut a restore's wait short

## Found by

An independent test of the fixes for recoveries.

## How it showed

A vouch during a restored cluster's hour of waiting cut that to 11 s, and two workers held one shard.

## Cause

The restore lengthened the wait, but not the longest lease, from which the recovery worked out its own.

## Fix

The hour counts as the longest lease, until `reopen` or a vouch gives another.

## Cost

If the hour is waited out, later recoveries and restores for `dev` wait as long by default.

## Test

`TestTheWaitForAnUnknownLeaseLastsUntilReopenEndsIt` in `internal/authority/state`.
