# A paused door put erased bytes on disk again

## Found by

The simulation, whose last erasure was then made to wait for late packets, and later an independent test on real processes.

## How it showed

An append lay in a paused gateway, was stored through another door, and was trimmed and erased. When the gateway woke, the bytes reached every server's log.

## Cause

A bundle is stored before apply finds an append to be a repeat. A door marked a bundle by when it had read the appends, which says nothing of how long a socket or the network had held them.

## Fix

Once it has learned of an erasure, a door sends each bundle's heads to a server first. That server catches up, and gives the status of each append that can never be stored and may hold trimmed events. The door answers those itself, packs the rest again, and keeps the bundles in order. A bundle that was opened before the door knew of the erasure is screened however late it leaves.

Other ways were rejected by reasoning. Erasing again after a late repeat would put the bytes on disk first, and could rewrite the whole history each time. A check at the leader comes too late for storage sets. Turning the whole bundle back would let one client's repeats starve its neighbours.

The first fix screened for only three minutes, which [a proxy outlasted](proxy-outlasts-the-screening-of-appends.md).

## Cost

One more round trip to the servers for each bundle, once the cluster has had an erasure. The query is new in version 4, so a cluster of version 3 is not protected.

## Test

`TestLateCopiesOfErasedAppendsReachNoDisk` in `cmd/driftproof`, and `TestALateAppendOfErasedEventsIsAnsweredAndNotStored` in `internal/door/bundler`. The simulation no longer waits for held packets before its last erasure.
