# The audit failed after its own vouch

## Found by

An independent test of the core.

## How it showed

`audit run --sets 2 --archive --seed 9101 --for 150s` failed three checks. Its producers and its seeker stopped at the recovery, so nothing judged them afterward.

## Cause

The fault was the audit's. At version 6 a recovery stops named producers, refuses a trim from before it, and refuses a read past the fork that has no mark. The audit did not follow those rules, and the short run in CI has no vouch.

## Fix

Its producers open again and send their last batch again, and its seeker begins afresh. The checker fails each such error unless a vouch began during that very step. The erasure's check reads from the first kept event, and demands its number too. The HTTP and gRPC readers give no mark again, as before release 0.6.0, and a refusal fails the run unless there has been a recovery or a restore.

## Cost

None.

## Test

`go run ./audit run --sets 1 --archive --only vouch,erase --for 50s`, which is too long for CI.
