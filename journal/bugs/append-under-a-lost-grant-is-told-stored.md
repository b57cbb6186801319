# An append under a grant that a vouch had lost was told that it was stored

## Found by

An independent test of [the fix for sessions after a vouch](sessions-outlive-a-vouch-that-lost-their-history.md).

## How it showed

A vouch lost a grant while its worker had an append under way. In all three clients that append had no outcome. Then the
next holder got the same token, stored an event and released the shard, and the first append was told that it was
stored.

## Cause

Tokens went on from the old disks, so the lost ones were given again. `Settle` took a lost token for one that was still
to come, and later answered for the other holder's.

## Fix

From cluster version 4, a vouch puts every later token 2^16 above the highest that the log has, in the way that a
restore does. The tokens in between count as ended, with nothing stored.

## Cost

Tokens jump after every vouch, even one that lost nothing. A snapshot of version 4 has one more number, and each server
looks at every shard once after a vouch.

Tokens can still be given twice or go down after a vouch before `upgrade finish`, for disks from before an earlier vouch,
or if it loses over 2^16 grants of one shard. The first size of the jump [caused another bug](restore-soon-after-a-vouch-lowers-tokens.md).

## Test

`TestAGrantThatAVouchMayHaveLostHasEndedAndItsTokenIsNotGivenAgain` in `internal/authority/state`.

The jump made the audit's check `steady` fail in two runs with vouches, since it took a shard's first grant to have the token 1. Its
workers had kept their first grants. It now compares with the token of a shard that nobody has had.
