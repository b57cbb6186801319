# A Go session's waiters beyond the first 128 were overtaken

## Found by

A review of the limits.

## How it showed

Of 140 calls that waited for one shard, 12 were overtaken by a later one of another session.

## Cause

The client held them back. That limit was left from the time when each place needed a spare session.

## Fix

Every waiter takes its place at once, and the service refuses those past its own limit of 65,536. The other three clients still take a session for each place, up to 64, which stays a known issue.

## Cost

Withdrawing very many places at once takes time that grows with the square of their number.

## Test

`TestEveryWaiterOfASessionTakesItsPlaceAtOnce` in internal/client/holder.
