# A read with `wait_ms` was a stale read in disguise

## Found by

Three independent tests: of readers, of upkeep and of clients' records.

## How it showed

With no fault, from 0.3% to 15% of a follower's reads with `from` and `wait_ms` lacked a confirmed append or gave a
trimmed event. After a pause of any length, a server also served a revoked key.

## Cause

Such a read skipped the barrier if any barrier had passed in the last two beats. The beats stop with the process.

## Fix

Every read that is not stale takes the barrier when it begins. A field for "this continues a read" was not added, since
a later page must not give a trimmed event either.

## Cost

Each page of a follow takes one more round trip from its server to the leader and a majority. Concurrent reads share
that round. A page that waits for its events has it before the wait, so only a reader that is behind sees the delay.

## Test

`TestAReadThatMayWaitStillAsksTheMajority`.
