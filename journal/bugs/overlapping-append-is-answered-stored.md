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

Runs keep no bounds of batches. Once the events are only there, a part of one entry's events with the same bytes still
counts as a repeat. The stream then does hold exactly those events at those numbers.

## Cost

Each repeat over HTTP or gRPC reads its bundle.

## Test

`TestAnOverlapThatRepeatsNoBatchIsAConflict`.
