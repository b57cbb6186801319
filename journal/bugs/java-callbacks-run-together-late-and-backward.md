# In Java, callbacks ran at the same time, in reverse order, or not at all

## Found by

An independent test of the client.

## How it showed

The manual promised one thread for all futures, but 3,000 callbacks that waited for room in a queue ran on some 3,000 threads. A producer's futures completed in the order 1, 12, 11 and so on.
And `close` returned when 35 of 500 callbacks had run, so a program that then ended never heard the other outcomes.

## Cause

A `ForkJoinPool` adds a thread whenever a task waits for any future or condition. A producer's futures all depended on one, which completes its dependents last first.

## Fix

The callbacks have a plain queue and thread, for which `close` waits. [The client's entry](../java-client.md#threads) says when that thread gives way.

## Cost

None that we could measure: 671,000 and 872,000 futures a second, against 698,000 and 828,000 before, on a busy machine.

## Test

`CallbacksIT`.
