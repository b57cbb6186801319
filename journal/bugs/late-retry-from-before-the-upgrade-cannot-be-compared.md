# A late retry of a batch from before `upgrade finish` cannot always be compared

## Found by

A review of the known issues.

## How it showed

Over HTTP or gRPC, a late retry of such a batch is answered `TRIMMED` if it had a cursor or was a block's. An append that has the same
bytes as a part of one log entry's events is answered "stored", though it repeats no batch.

## Cause

Before version 4, runs keep neither the cursors nor the bounds of batches, and the state keeps only the latest cursor.
[Fingerprints](late-retry-is-answered-trimmed.md) cannot be written while a node of b4c77bc must read the runs.

## Fix

**None is possible.** Let one log entry have `a` and `b` for a stream, and a later one have `c` with the cursor 3. In one history `a` and `b`
are one batch with the cursor 2. In another they are two batches, with the cursors 1 and 2. Once b4c77bc has sealed that window and dropped its
bundles and its log, both leave the same events and the same cursor. The append of `b` with the cursor 2 is a conflict in the first and a repeat in the
second, so no program can answer both rightly. The same holds for the bounds alone if there are no cursors, and for a block's batches.

| Option | Why not |
| --- | --- |
| Answer "stored" whenever the bytes match | A worker would be told that a cursor was stored that never was. `TRIMMED` claims nothing, and its message says what is known |
| Answer `TRIMMED` for the overlap too | Every late retry of a batch with no cursor would fail, which b4c77bc confirms. "Stored" is true of those bytes at those numbers |
| End every lease at `upgrade finish`, so that the answer is "fenced" | The upgrade would no longer be rolling |

The case ends by itself, when each shard is next granted. A worker that never gives two batches the same number is never misled.

The search for a block's batch (`findSave`) was suspected of a wrong answer too, and a reading found none. It says "stored" only for an event with the
batch's token and fingerprint. Events with no fingerprint can lead it astray, but it then ends beside one of them, and answers `TRIMMED`.

## Cost

None.

## Test

`TestARepeatThatCannotBeComparedIsNotConfirmed` in `authority/replica` shows the answer `TRIMMED`.
