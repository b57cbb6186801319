# A zone that receives nothing delays appends

## Found by

A trial of crowds in three zones.

## How it showed

With 3,000 workers on four cores, the longest append took 1.8, 2.8 and 2.9 s in three runs.

## Cause

It is traced only in part. In the two runs whose logs were read, the deaf leader stepped down after 0.75 s, and one election of about 10 ms followed. So the other 1 to 2 s pass
after the election, probably while the zone's crowd changes doors. Runs on busy cores were not traced, and nor was release 0.5.0.

## Fix

It is open, and nothing has been tried.

## Cost

None yet.

## Test

The expected failure `overload/zone-that-receives-nothing-delays-appends`.
