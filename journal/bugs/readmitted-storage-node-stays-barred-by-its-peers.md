# A storage node that was put back in a set stayed barred by its peers

## Found by

An independent test of upgrades and certificates, on real processes.

## How it showed

A node was replaced, and put back while the cluster ran the earlier release. After the next upgrade its peers refused it, so it could not catch up. It was enough, too, that a peer was down when the last bar was lifted.

## Cause

The leader repeated its list to the storage nodes only while the list was not empty.

## Fix

It repeats an empty list too. With TLS, that costs one handshake with each storage node every 5 s.

## Test

`TestAStorageNodeLearnsThatTheLastBarWasLiftedWhileItWasDown` in `internal/testing/nodesim`.
