# A burst of large appends jammed the gateways' links

## Found by

An independent test of overload.

## How it showed

48 workers each sent one append of 4 MB through 12 gateways, to servers with 100 Mbit/s. The network needs 31 s for that. It took 116 s at best, the servers lost up to 114 links, and workers were suspended about 500 times.

## Cause

Both ends of a link counted silence from the last whole frame. So the leader closed a link on which a bundle had been arriving for 3 s, and the gateway sent all its bundles again.

With that mended the burst still took 94 s, for a second reason. A gateway's probes wait behind its own bundles, so the leader called the gateways that had bundles slow. Their clients moved and sent their appends again, and both copies were logged.

## Fix

Arriving bytes count as a sign of life at both ends, and the leader tells the door that they arrive. While more appends wait at the leader than its log takes at once, no door is called slow. Renewals no longer [wait behind the burst in the log](load-slows-service-time-and-takeovers.md), so clients do not take their door for stuck either.

The burst now took 39 and 57 s in two runs, with no link lost and no suspension. A small append still waits its turn behind it.

## Cost

A door that is really slow keeps its clients for as long as the log is the bottleneck, unless it falls silent.

## Test

`TestAGatewayKeepsItsLinkWhileOneLargeBundleArrives` and `TestNoDoorIsSlowWhileTheLogIsTheBottleneck` in `internal/authority/replica`.
