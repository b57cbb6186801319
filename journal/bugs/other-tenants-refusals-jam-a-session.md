# One key's unapplied refusals stopped other keys' sessions

## Found by

An independent test of the fix.

## How it showed

Once one key had left 64 MiB of refusals, a single mistaken name from any other worker held up all of that worker's
later requests. No release had this bug.

## Cause

[The bound on refusals](refused-acquires-fill-every-servers-memory.md) was shared by the whole cluster, and a session's
requests go in order.

## Fix

The bound is for each key. Only an admin makes keys.

## Cost

The cluster's total grows with the number of keys that misbehave.

## Test

`TestUnappliedRefusalsAreBoundedAndHoldUpNobodyElse`.
