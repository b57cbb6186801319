# A waiter is overtaken while its own client's release is under way

## Found by

An independent test of the fixes of the clients.

## How it showed

In Python and TypeScript, an acquire was made while the same client's release of that shard waited for its appends.
Another client's waiter came 2 s later, and got the shard first.

## Cause

Such a call has no place in the queue until the release is done, since the client does not count a lease that is being
released as a claim on the name.

## Fix

It is still open, and no fix has been tried. The lead is to count that lease, so that the call takes a spare session.

## Cost

None yet.

## Test

None yet.
