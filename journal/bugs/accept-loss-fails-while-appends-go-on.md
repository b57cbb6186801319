# `set accept-loss` nearly always failed while any shard took appends

## Found by

An independent test of the storage sets.

## How it showed

Under load, 17 to 19 of 20 tries said that a sound node "has not been given the whole ledger".

## Cause

A survey failed at once if the node's ledger was one entry behind the leader's.

## Fix

The node waits for the ledger, for as long as it makes progress and at most 16 s.

## Cost

None.

## Test

`TestASurveyWaitsForTheLedger` in `internal/storage`.
