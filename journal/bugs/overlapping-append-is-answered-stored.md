# An append that overlapped stored batches was answered as stored

## Found by

Two independent tests: of leases, and of clients' records.

## How it showed

With `abc` stored at 1 and `de` at 4, the batches `b` at 2, `cd` at 3 and `abcde` at 1 all succeeded over HTTP.

## Cause

Apply takes any range within a token's numbers for a repeat, and the comparison looked only at the bytes and the cursor.

## Fix

The events must all be from one log entry. While their bundle exists, the append in it must also have exactly those
numbers.

Runs kept no bounds of batches, so once the events were only there, a part of one entry's events with the same bytes still
counted as a repeat. [Fingerprints](late-retry-is-answered-trimmed.md) have since closed that.

## Cost

Each repeat over HTTP or gRPC reads its bundle.

## Test

`TestAnOverlapThatRepeatsNoBatchIsAConflict`.
