# Refusals of full queues passed the bound on refusals

## Found by

An independent test of the fix.

## How it showed

A session that had its limit of queued acquires piled up 113 MiB of refusals.

## Cause

[The bound](refused-acquires-fill-every-servers-memory.md) turns away only a request that would add a refusal, and its
test for that left out the limits on queues and on shards.

## Fix

It counts those limits too.

## Cost

None.

## Test

`TestRefusalsOfFullQueuesAreBoundedToo`.
