# In Java, a handler that called `System.exit` hung the process

## Found by

An independent test of the manual's first program.

## How it showed

The JVM never ended, so nothing restarted it.

## Cause

`System.exit` waits for the shutdown hooks, and no interrupt ends that. The hook closed the client, which waited for the handler.

## Fix

A worker that is stopping looks every 250 ms for handlers that are inside `Runtime.exit`, and no longer waits for those. A plain limit on the wait would take a lease time,
and would let `close` return while a handler still works.

## Cost

A look at the stack of each handler that is waiting on a monitor.

## Test

`aShutdownHookDoesNotWaitForThreadsThatAreExiting`.
