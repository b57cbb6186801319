# sys.exit in a Python handler dropped what was sent

## Found by

An independent test of outcomes after faults.

## How it showed

A handler sent 100 events and called `sys.exit(0)`. None was stored, and the shard stayed held.

## Cause

`SystemExit` left the event loop, and `asyncio.run` then cancelled the client's own tasks.

## Fix

The worker catches it, stops as usual, and raises it from `work`. If a worker is cancelled in any other way while it has appends,
closing the client reports that.

## Test

clients/python/tests/test_stopping.py.
