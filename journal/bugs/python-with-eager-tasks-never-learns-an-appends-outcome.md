# With eager tasks, a Python append never got its outcome after a lost lease

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A worker set `asyncio.eager_task_factory`, and its shard was revoked while an append was on its way. That `append` never returned.

## Cause

The client started the task that settles appends before it had listed the lease. An eager task runs inside the call that creates it, found nothing, and ended. Handlers and the searches for a door were started with the same assumption.

## Fix

The client makes its tasks with `asyncio.Task`, which is never eager. Changing the order would have mended one place of several.

## Cost

A program's task factory no longer sees the client's tasks, which include its handlers.

## Test

`TestPythonWithEagerTasks` in clients/conformance, whose rule `ALostLeaseSettlesItsAppends` hung without the fix.
