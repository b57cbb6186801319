# Tokens went down at a restore soon after another restore and a vouch

## Found by

An independent test of [the jump of tokens at a vouch](append-under-a-lost-grant-is-told-stored.md), which caused it.

## How it showed

A backup was restored, the new cluster was vouched for, and the backup was restored again within 17 s. Tokens went down
by 12.7 million, and the restore had not asked for `--above`.

## Cause

A restore's floor is the time in microseconds, and it relies on tokens rising more slowly than that. The jump was 2^24,
which is 17 s of that clock.

## Fix

The jump is 2^16. That is within what a restore allows for the half second that a vouch takes at least.

## Cost

A vouch that loses over 65,536 grants of one shard can give a token twice.

## Test

`TestAVouchTakesTokensNoFurtherThanARestoreAllowsFor` in `internal/authority/state`.

On real processes, four workers that contended for one shard made that many grants in 261 s. A vouch for disks that old then lowered
its token from 66,005 to 65,538. That case is open. A floor that is taken from the clock, as in a restore, might close it.

## Later

[Epochs](../epochs.md) replaced the leaps of terms and tokens, and end every session at a vouch. Their tests are in
`internal/testing/operations/recovery_test.go` and `internal/authority/consensus/history_test.go`.
