# A rehearsal waited an hour after an earlier recovery

## Found by

An independent test of the fixes for recoveries.

## How it showed

After one vouch with no `--longest-lease`, and a `reopen`, each later restore for `dev` waited 66 minutes.

## Cause

[The new default](recovery-forgets-a-long-lease-with-the-records.md) made an hour the cluster's longest lease, and `reopen` never lowered that.

## Fix

`reopen` puts the operator's lease in the place of that hour. Not keeping the hour at all would have let a second recovery cut the wait short.

## Cost

None.

## Test

`TestTheWaitForAnUnknownLeaseLastsUntilReopenEndsIt` in `internal/authority/state`.
