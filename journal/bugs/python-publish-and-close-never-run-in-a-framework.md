# In Python, a framework never ran `publish` and `close`

## Found by

An independent test of the fixes to the clients. No release had it.

## How it showed

A FastAPI program gave `producer.publish` to a background task, and `client.close` to its shutdown. None of 100 publishes was stored, nor were 2,510 of 3,000 events that the close should have flushed. Nothing raised.

## Cause

[An earlier fix](python-publish-cancelled-before-it-runs-vanishes.md) turned `publish`, `release` and `close` into plain functions that return a coroutine of the client's own class, as both kinds of `append` already were.
A framework that takes both kinds of callback asks `inspect` which one it has, and so called them and dropped the result.

## Fix

All five pass for `async def`, and their results for native coroutines.

| Option | Result |
| --- | --- |
| `async def` again | A native coroutine cannot notice a cancellation before its first step. One that has been advanced into a `try` can, but `await` refuses it |
| `inspect.markcoroutinefunction` | Chosen from Python 3.12 on. Python 3.11 lacks it |
| asyncio's private marker on 3.11 | `inspect` does not read it |
| The flag `CO_COROUTINE` on the function's code | Chosen for CPython 3.11, where an instruction makes a coroutine and the flag only tells of it |

The result is a proxy: its `__class__` and its attributes are those of the coroutine inside. So `inspect.iscoroutine` and `inspect.getcoroutinestate` work, as anyio needs.

## Cost

None that a call pays. On a Python 3.11 other than CPython the functions stay unmarked, since the flag may change how they run.

## Test

`test_a_framework_can_tell_which_calls_to_await` in clients/python/tests/test_client.py. The FastAPI program stored every event on Python 3.11, 3.12 and 3.14, where anyio's task groups and `create_autospec` worked too.
