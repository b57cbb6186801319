# A late retry of a batch from before version 4 cannot always be compared

## Found by

A review of the known issues.

## How it showed

Over HTTP or gRPC, a late retry of such a batch was answered `TRIMMED` if it had a cursor or was a block's. An append that had the same
bytes as a part of one log entry's events was answered "stored", though it repeated no batch.

## Cause

Before version 4, runs kept neither the cursors nor the bounds of batches, and the state keeps only the latest cursor. A lease can outlive any number of upgrades.

No program can compare such an append. Let one log entry have `a` and `b` for a stream, and a later one have `c` with the cursor 3. In one history `a` and `b`
are one batch with the cursor 2. In another they are two batches, with the cursors 1 and 2. Once that window is sealed and its bundles are gone, both
leave the same events and the same cursor. The append of `b` with the cursor 2 is a conflict in the first and a repeat in the second.

## Fix

We first took that for a proof that no fix exists. It only shows that "stored" and "conflict" can both be wrong. "Fenced" can always be made true, and every
client already handles it: `Settle` then says by the numbers what the token stored. So when such a repeat arrives, and neither its bytes nor its cursor are
known to differ, the door commits the end of that one grant, and answers `FENCED`. It is a revoke, so the shard waits until its holder can no longer believe in the lease.

Below version 5 the log has no such command, and both cases are answered `TRIMMED`, which claims nothing. While the bundle is still there, the comparison is exact as before.

| Option | Why not |
| --- | --- |
| Recall every lease from before version 4, a few at a time | It gives the same answers, but costs every worker all its leases, and the holder of a lock its lock, for a request that almost never comes. The answers would also stay wrong until the last recall |
| Answer "stored" whenever the bytes match | A worker would be told that a cursor was stored that never was |
| End the session | Its shards would be granted at once, beside a holder who has not heard of it |

## Cost

A worker over HTTP or gRPC that retries such a batch loses that one lease, or before `upgrade finish` gets `TRIMMED`. That includes the retry of a stream's last batch, which was answered "stored".

## Test

`TestARepeatOfABatchFromBeforeVersion4EndsOnlyItsOwnLease` and `TestARepeatThatCannotBeComparedIsNotConfirmed` in `authority/replica`.
