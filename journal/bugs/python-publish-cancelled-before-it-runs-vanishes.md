# In Python, a publish that was cancelled before its task ran vanished

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A producer bounded each `publish` with `asyncio.wait_for`, and left the outcome to `flush`. One deadline had already passed. That event was never taken, the later ones were stored, and
`flush` and the close succeeded. A `release` or a `close` that was cancelled so did nothing, against its comment.

## Cause

A task that is cancelled before its first step runs none of its coroutine. [The earlier fix](python-append-cancelled-before-it-runs-vanishes.md) had reached only leases and blocks.

## Fix

All four calls notice such a cancellation and go on. Leases and producers share one class, `Unbegun`, by which a flush covers these calls.

The caller of a cancelled call takes its events for sent. So if they are refused, as for their size, no later event may be stored: the producer stops, or the lease is released. A flush or else the close reports
the refusal. A lease used to go on, and its close reported nothing.

## Cost

`publish`, `release` and `close` are no longer `async def`, which [lost events in frameworks](python-publish-and-close-never-run-in-a-framework.md) until they were made to pass for that.

## Test

In clients/python/tests/test_client.py, the tests with `before_its_task_has_run` or `heard` in their names. Five failed without the fix.
