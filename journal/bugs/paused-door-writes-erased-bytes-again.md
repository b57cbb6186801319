# A paused door put erased bytes on disk again

## Found by

The simulation, whose last erasure was then made to wait for late packets, and later an independent test on real processes.

## How it showed

An append lay in a paused gateway, was stored through another door, and was trimmed and erased. When the gateway woke, the bytes reached every server's log.

## Cause

A bundle is stored before apply finds an append to be a repeat. A door marked a bundle by when it had read the appends, which says nothing of how long a socket or the network had held them.

## Fix

For three minutes after it learns of an erasure, a door sends each bundle's heads to a server first. That server catches up, and gives the status of each append that can never be stored and may hold trimmed events. The door answers those itself, packs the rest again, and keeps the bundles in order. The time is counted in beats, so a pause does not use it up. A bundle that was opened before the door knew of the erasure is screened however late it leaves.

Other ways were rejected by reasoning. Erasing again after a late repeat would put the bytes on disk first, and could rewrite the whole history each time. A check at the leader comes too late for storage sets. Turning the whole bundle back would let one client's repeats starve its neighbours. Screening for ever would add a round trip to every append.

A copy that something holds for more than three minutes outside a running door, such as a proxy, still counts as one that a client sends again.

## Cost

One more round trip to the servers for each bundle during those minutes, which also follow a door's start once the cluster has had an erasure. This has not been measured under load. The query is new in version 4, so a cluster of version 3 is not protected.

## Test

`TestLateCopiesOfErasedAppendsReachNoDisk` in `cmd/driftproof`, and `TestALateAppendOfErasedEventsIsAnsweredAndNotStored` in `internal/door/bundler`. The simulation no longer waits for held packets before its last erasure.
