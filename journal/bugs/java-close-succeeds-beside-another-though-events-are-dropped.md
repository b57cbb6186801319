# A close that overlapped another succeeded though events were dropped

## Found by

An independent test of the Java, Python and TypeScript clients. The new rule then showed it in Go too.

## How it showed

A Java handler and the main thread both closed the client during an outage. The handler's close threw, which was only logged, and the main thread's returned normally with 100 events lost.
In Go, only one of two overlapping closes reported a lost append.

## Cause

Both clients reported a failure once, so that a second close, as from a `try` block or a `defer`, would not repeat it. They did not ask whether that close had been waiting too.

## Fix

Each close that begins before an earlier one has ended gets the failure. Python and TypeScript did so already.

## Cost

None.

## Test

`EachCloseThatWaitsGetsTheOutcome` in clients/conformance, which Java and Go failed.
