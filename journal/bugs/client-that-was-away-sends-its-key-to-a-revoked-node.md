# A client that had been without a door sent its key to a revoked node

## Found by

A review of what [an earlier fix](worker-with-no-connection-sends-its-key-to-a-revoked-gateway.md) had left. The trials then showed it in all four clients.

## How it showed

A client's addresses failed for 31 s, and a node was revoked meanwhile. When they came back, it sent its key to that node, although its other address would have told it. A Go worker that went on by datagram did the same
if it got no notice, or if 160 other gateways had been revoked and the notice had no room for this one.

## Cause

Only a new client asked what is revoked. A running one took its list for complete, however old that was.

## Fix

A client that may have missed a revocation asks another door for its bulletin, between making a connection and sending its key. [The journal](../asking-before-the-key.md#a-running-client) has the options, and what is left.

## Cost

Such a connection costs another door one bulletin, about 320 µs by the simulation's costs, and the client two round trips. If the doors that it asks are silent, it waits 0.6 s in Go and 1.5 s in the others, or [a sixth of its lease](asking-again-costs-short-leases-after-an-outage.md) if that is less.
Go's workers pay that after a second with no door, as a dead gateway's crowd does when it reconnects at leisure. The simulation of storms does not model it. A move to a standby is as before. Go reads the clock once more for each input, to notice a pause, which takes 38 ns.

We ran `doors-fail` with TLS on 32 cores, three times each in turn, at 9af59163 and at release 0.7.0 (93bd355b). Neither lost a healthy lease.

| Commit | Run | Longest wait, ms | p99, ms | Steal |
| --- | --- | --- | --- | --- |
| 9af59163 | 1 | 3,210 | 260 | 3% |
| 9af59163 | 2 | 797 | 58 | 0.07% |
| 9af59163 | 3 | 1,802 | 98 | 0.13% |
| 93bd355b | 1 | 3,058 | 364 | 9.9% |
| 93bd355b | 2 | 952 | 68 | 0.16% |
| 93bd355b | 3 | 760 | 76 | 0.06% |

The wait of 1,802 ms misses the scenario's bound of 1 s on a quiet machine, and was not traced.

## Test

`AClientThatWasAwayAsksWhatIsRevoked` in `clients/conformance` failed for all four clients without the fix. So did `TestAWorkerThatHasHadNoNoticeAsksWhatIsRevoked` and the second case of
`TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey`, in `internal/testing/client`. `AClientThatWasPausedAsksWhatIsRevoked` then failed for Go, whose first fix counted only from its waking.
