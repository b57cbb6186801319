# Python's forked children ignored SIGTERM, and could not connect

## Found by

Trying what users of `multiprocessing` would do.

## How it showed

After `stop_on_signals()`, a handler that left a `multiprocessing.Pool` waited for its child for good, and kept its shard. And a child whose parent had
used a client waited 30 s and said that no door answered.

## Cause

A child inherits the event loop's signal handlers, which do nothing there, and gRPC's wake-up socket without the thread that polls it.

## Fix

A child gets the default handlers back. The two signals are blocked during the fork, since `terminate` can come before the child has run at all.

A child of a process that has connected is refused at once, and told to use `spawn`. `grpc.aio` offers no way to start afresh.

## Cost

Some children of a parent whose client was closed did connect, by luck. They are refused too.

## Test

`clients/python/tests/test_forks.py`.
