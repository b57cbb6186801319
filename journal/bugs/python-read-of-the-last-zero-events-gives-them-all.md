# Python's read of the last 0 events gave them all

## Found by

An independent test of suspected bugs.

## How it showed

`read(shard, last=0)` yielded the whole stream.

## Cause

0 was also the default.

## Fix

The default is `None`, and 0 is refused, as in Java and TypeScript. In Go's options, 0 still means that the field is not set.

## Test

`test_concurrent_appends_keep_their_order_past_the_window` in clients/python/tests/test_client.py.
