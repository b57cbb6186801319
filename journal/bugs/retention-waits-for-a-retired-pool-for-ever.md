# Retention waited for a retired pool for ever

## Found by

An independent test of inboxes, states and retention.

## How it showed

A pool that had read an inbox was retired, and the age limit still deleted nothing past its cursor.

## Cause

The list of readers looked at the outer pool's state, and a pool with partitions keeps that in its inner one.

## Fix

It looks at the inner one.

## Cost

None.

## Test

`TestAPoolCountsBeforeItHasHandledAnEvent` in `internal/testing/nodesim`.
