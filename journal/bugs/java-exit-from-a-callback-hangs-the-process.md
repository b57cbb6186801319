# System.exit in a Java callback hung the process

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

Code that was attached to an append called `System.exit`, while a handler joined a later append. The JVM never ended.

## Cause

The callback waited for the shutdown hook, the hook for the handler, and the handler for a future that only the first thread would
complete.

## Fix

A thread that is exiting gives way to a new one, as one that waits for a future already did.

## Test

`CallbacksIT.oneThatIsExitingHoldsUpNoOther` in clients/java.
