# A stalled log kept a worker out after an outage

## Found by

An independent test of outcomes after faults.

## How it showed

A worker's standard error was a full pipe. After an outage the Java client never reconnected, and after a recovery the Go worker
never joined again.

## Cause

Both wrote their own lines on the thread that had that work to do.

## Fix

Both queue their lines for another thread, and drop them beyond 1,024. A line that is alone is waited for up to 100 ms, so that a
program which then exits does not lose it. Python and TypeScript log on the program's own event loop, through its own logger, and
are unchanged.

## Test

`TestAStalledLogHoldsUpNoWorker` in internal/testing/client, and `StarvedTest` in clients/java.
