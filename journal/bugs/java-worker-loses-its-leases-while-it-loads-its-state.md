# A worker lost its leases while its handlers read

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A Java worker on one core took over 512 blocks, each with 200 events of 2 ms since its snapshot, and lost its session within 15 s. Handlers that looped over `read` or `publishAsync` did the same.
The new rule showed it in Python too, where a renewal took 6 s beside 512 reads.

## Cause

In Java and Go, a read [took its turn](../handlers-take-turns.md) only once for each page, and Java's `publishAsync` took none.

Taking a turn at each event was not enough in Java. A handler queues only once it has used 1 ms of CPU, so all 512 began their first event together.

In Python, the renewal's answer was behind those of the reads. gRPC's thread needs the interpreter's lock for each, and gets it from a busy handler only every 5 ms.

## Fix

Reads take a turn at each event, and in Java always before the first. Python [holds its handlers back while a renewal is late](busy-python-consumer-loses-its-shares.md).
Go kept its leases for 105 s without the change, since it let its handlers begin ever more slowly. It has the change because their number kept growing.

## Cost

Go reads the clock for each event. With events of 10 bytes, the reading process's CPU, which included the server's, went from 445–567 ns an event to 504–574, in eight alternate runs of each.
With 200 bytes and 10 KB, the difference was within the noise.

## Test

`HandlersThatReadCostNoLease` in clients/conformance, which Java and Python failed.

## What is left

**It is open again.** `HandlersThatReadCostNoLease` failed for Java in one of three runs, beside the other languages' tests: the worker lost its shards. That is not traced. The rule is an expected failure for Java, and binds the other three clients as before.
