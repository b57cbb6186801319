# After a short outage, a group's next page was longer than the lease

## Found by

An independent test of the readers, on real processes.

## How it showed

After 3 s with no majority, a page took 13.4 s, and a clean stop repeated it.

## Cause

The last page was measured in service time, which stands still with no leader.

## Fix

A page does not grow if service time may have stood still since the last one was sent.

## Cost

None.

## Test

`TestAPageDoesNotGrowAcrossAStallOfServiceTime` in `authority/query`.
