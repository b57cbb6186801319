# In Python, an append that was cancelled before its task ran vanished

## Found by

An independent reading of the client.

## How it showed

`asyncio.wait_for(lease.append(...), 0)` timed out, as it does when a deadline has passed. The next `flush` succeeded, and the event was
not stored.

## Cause

A task that is cancelled before its first step runs none of its coroutine.

## Fix

`append` returns a coroutine that notices this, and begins the append all the same. To begin at the call was the other option, but that
would overtake an earlier `send` in the same `gather`, and would break `run_coroutine_threadsafe`.

## Cost

`inspect.iscoroutinefunction` is false of `append`. A program's own coroutine that is cancelled before it has called `append` still appends nothing.

## Test

`test_an_append_that_is_cancelled_before_its_task_has_run_is_stored`.
