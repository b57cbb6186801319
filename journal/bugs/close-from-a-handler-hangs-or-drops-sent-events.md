# A close from a handler hung, or dropped sent events

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A handler sent 2,000 events and closed the client. Python and TypeScript never ended. Inside `untilDraining`, Java ended with no
error and most events unstored.

## Cause

In Java the close drained the caller's own lease, took that interrupt for the program's, and gave up. The others waited for the
handler that was waiting for them.

## Fix

Java keeps a draining lease's interrupt until the close has returned. Python closes in a task of its own, which no cancellation
stops, and does not wait for a handler that calls it. TypeScript cannot tell who calls it without `AsyncLocalStorage`, which slows
every promise in Node.js 20. So there, and in Python, a close waits one lease time at most for the handlers, whose leases are
released by then anyway. A handler that takes longer now has its publishes refused.

## Test

`AHandlerMayClose` in clients/conformance, for all four clients.
