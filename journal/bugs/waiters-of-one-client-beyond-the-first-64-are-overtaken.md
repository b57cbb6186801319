# In Java, Python and TypeScript, a client's waiters beyond the first 64 were overtaken

## Found by

A review of the limits.

## How it showed

70 calls of one client waited for a shard. A later call of another client was served before some of them.

## Cause

These clients take a session for each place in a queue, up to 64. Further calls waited inside the client.

## Fix

The 65th call fails as busy, and says what to do. Two ways would have kept its place:

| Option | Against it |
| --- | --- |
| No limit on sessions | A thousand waiters would cost a thousand streams of renewals |
| [Several places in one session](waiters-of-one-session-share-a-place.md), as in Go | Each client's claims, grants and withdrawals assume one place, and would be written anew three times |

## Cost

A program with more than 64 tasks that contend for one shard needs a lock of its own.

## Test

The end of the conformance rule `WaitersOfOneClientKeepTheirPlaces`. Without the fix, the 65th call was neither queued nor refused.
