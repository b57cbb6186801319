# A paused worker can take a grant that a vouch has lost, and keep it

## Found by

An independent test of [the fix for a change that hid a lost grant](new-change-hides-a-grant-that-a-vouch-lost.md).

## How it showed

A worker was paused with a grant unread in its socket. A vouch lost that grant, and the session got another under the
same version. On waking, the worker renewed first and read the old grant next. It then held that shard for good, and
never heard of the other. This showed in 6 of 6 Python and TypeScript workers, and in none of 3 in Go.

## Cause

The first renewal after the vouch shows nothing amiss, so the session counts as sound from then on, although an answer
from the lost history is still on its way.

## Fix

It was first left open, since changes would have had to name their history in every client. Now [a recovery](../epochs.md) ends every
session, and pools, blocks and groups rejoin.

## Cost

A vouch that loses nothing ends every lease too.

## Test

`ARecoveryEndsLeasesAndTellsReaders` in `clients/conformance`.
