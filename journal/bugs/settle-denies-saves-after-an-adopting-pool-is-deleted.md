# `Settle` denied saves after an adopting pool was deleted

## Found by

An independent stress test.

## How it showed

With two sets, `Settle` said of half of 32 confirmed saves that nothing was stored.

## Cause

The tokens' records lay in the set of the pool's slot. The deletion removed the only sign that the streams had been there.

## Fix

The other sets are asked too, if the stream has had saves and had no event by that token. Looking for the adoption in the history of the slots was considered first, but an adoption leaves no trace there while the cluster has one set. See [the rule](../settling-reused-ids.md), and what it costs.

## Test

`TestSettleFindsSavesFromTheTimeOfADeletedPool` in `internal/server`, which failed before.
