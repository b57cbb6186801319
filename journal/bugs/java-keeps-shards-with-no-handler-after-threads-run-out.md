# A Java worker that ran out of threads kept shards with no handler

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

With room for 20 more threads and 40 shards, it renewed all 40 leases and handled 19.

## Cause

Releasing a lease whose handler could not start needed a new thread too.

## Fix

The threads that start and wake handlers now live as long as the client, which costs two idle threads.

## Test

`StarvedTest` in clients/java.
