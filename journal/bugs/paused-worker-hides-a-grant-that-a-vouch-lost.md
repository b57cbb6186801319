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

None: the bug is open. The earlier fix was a real attempt, and this is what it leaves. The service could withhold the
new changes for one more renewal, which narrows the case and does not close it. Changes would have to name their history
for that, in every client.

## Cost

None.

## Test

The trial of the same name in `knownbugs`.
