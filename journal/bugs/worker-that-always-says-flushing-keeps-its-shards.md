# A worker that always said `flushing` kept its shards for ever

## Found by

A review of [an earlier fix](recall-is-extended-for-good-behind-a-cut-door.md). No release had this bug.

## How it showed

Each renewal over HTTP with `flushing` gave the session's recalls another lease time, so `pool pause` and rebalancing never ended.

## Cause

Only the Go client bounded how long it said so.

## Fix

The service extends each recall by five lease times at most.

## Cost

A snapshot of version 4 has one more number for each timer.

## Test

`TestARecallEndsAfterSixLeasesWhateverItsWorkerSays` in `internal/authority/state`.
