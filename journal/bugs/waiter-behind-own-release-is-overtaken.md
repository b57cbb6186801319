# A waiter is overtaken while its own client's release is under way

## Found by

An independent test of the fixes of the clients.

## How it showed

In Python and TypeScript, an acquire was made while the same client's release of that shard waited for its appends.
Another client's waiter came 2 s later, and got the shard first.

## Cause

Such a call had no place in the queue until the release was done, since the client did not count a lease that is being
released as a claim on the name.

## Fix

That lease counts, as it does in Go, so the call takes its place in a spare session.

## Cost

A spare session for such a call.

## Test

The conformance rule `AWaiterBehindItsOwnReleaseKeepsItsPlace`.
