# The status stayed healthy beside a slow door or link

## Found by

A comparison of the manual with what "degraded" had promised.

## How it showed

A gateway's network became 100 ms slower. The status listed it as slow, and said "healthy".

## Cause

A slow node is left out of the health unless its own disk or CPU is the cause, since a route that has become longer looks the same. It takes up to an hour until the measure takes such a delay for distance.

## Fix

It is not fixed, and is a known issue. One attempt made the cluster degraded once any node had been slow for 20 s. The trial passed, but a rolling restart or upgrade goes by `status --wait`,
so a route that had become longer for good could have held it up for that hour. That is worse than a slow door that is only listed, and the change was undone.

To let `status --wait` pass over that reason alone, the status would have to say which reasons matter to a restart. Scripts that wait for "healthy" by themselves would still be held up.

## Cost

None, since the attempt was undone.

## Test

The trial `overload/status-is-healthy-beside-a-slow-door`.
