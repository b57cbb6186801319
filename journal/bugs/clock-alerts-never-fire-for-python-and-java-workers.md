# The alerts on clocks never fired for Python and Java workers

## Found by

An independent test of the monitoring.

## How it showed

With only such workers, a leader's clock that ran 30% fast raised no alert.

## Cause

They left `clock_ms` out of their renewals, and the rules for a client did not name it.

## Fix

Both send it, and the rules name it.

## Cost

None.

## Test

`AnOddClockIsReported` in clients/conformance.
