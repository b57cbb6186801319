# Bad UDP held appends for seconds beside a sound connection

## Found by

The simulation's stories, when the datagrams of appends got their loss back. It was never released.

## How it showed

A sixth of the datagrams were lost each way, and a third held for up to 3 s. One append then waited 11 s, though the connection would have taken 6 ms.

## Cause

The client learned patience from the very trouble that it should have left. It took an opening that had been held up for the door's distance, and a late answer for a slow
service, and spaced its probes by both. Each new path also began with no record of failures, at another door too.

## Fix

Each step is measured on top of the last, with 200 appends a run. The first two rows have 12 runs, and the others 200 or more, so their longest waits are rarer ones.

| | Late appends in a run | Their waits, added up | The longest wait |
| --- | --- | --- | --- |
| Before | 7.9 | 6.4 s | 11.2 s |
| A new path inherits the failures of the last, while the connection works | 4.9 | 1.6 s | 5.2 s |
| A path's round trip counts for no more than the delay of answers and 80 ms | 4.8 | 1.1 s | 3.1 s |
| A late reply ends a path that is one failure from its end | 4.8 | 1.1 s | 1.3 s |

A client that never leaves a path for its losses has 111 late appends.

## Cost

After a path has failed, the next is closed by a single loss among its first eight appends.

## Test

`TestAppendsLeaveBadUDPAndReturnOnceItIsGood` in `internal/testing/nodesim`, and one test for each step at the end of `internal/client/holder/path_test.go`.
