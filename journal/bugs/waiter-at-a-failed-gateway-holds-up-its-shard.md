# A waiter at a failed gateway held up its shard

## Found by

An independent test of lease holders.

## How it showed

A Go waiter had a lease of an hour, and its gateway was paused. It was granted the shard, and would have heard of that up to 20
minutes later.

## Cause

A client watches its door only while an answer is overdue, and a queued acquire has been answered. The other clients poll for
their changes.

## Fix

A session renews at least every 10 s. That covers recalls and revokes too, and needs no new probe. An idle session with a lease of
over 30 s costs more than it did, but only a third of what one with the default lease does.

## Test

`TestAnIdleSessionWithALongLeaseSoonNoticesASilentDoor` in internal/client/holder.
