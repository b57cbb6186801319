# A step of a worker's wall clock looked like a clock that raced

## Found by

An independent test of the clients.

## How it showed

After a step of 1 s, Java and TypeScript workers had an `odd_worker_clock_rate` of 100 until their next measurement. With leases of 6 minutes or more, that is long enough to page someone for leases that may overlap.

## Cause

Those clients cannot measure a sleep, so they add an hour to their clock at each jump of the wall clock. Their renewals give that clock's reading.

## Fix

From version 6, the service drops a measurement in which a clock has gained over 45 minutes, and begins another. To report a clock without the hours would have made a real sleep look like a slow clock.

## Cost

A clock that really leaps ahead by so much is not reported. Such a leap only suspends the worker's leases.

## Test

`TestALeapOfAClockIsNoRate` in `internal/authority/state`.
