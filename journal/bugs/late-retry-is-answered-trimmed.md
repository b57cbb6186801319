# A late retry was answered as trimmed though nothing was trimmed

## Found by

A reading of the journal, and then every independent check of clients' records. In the last of them, 1,121 of 9,793
repeats got this answer.

## How it showed

A worker sent a batch again over HTTP or gRPC after a later one was stored, and got `TRIMMED` in place of "stored". For
a block that was at once. For a plain append with a cursor it was once its window was sealed. A batch with the same
bytes and other bounds was then even answered as stored.

## Cause

The state keeps only the latest cursor, and the sum of a block's latest batch. Runs kept neither cursors nor the bounds
of batches. So nothing was left to tell a repeat from a conflict.

## Fix

From version 4, each event has a fingerprint of its batch, which runs keep in their heads. For a plain append it is 28
bits of a hash of its numbers and cursor, and the payloads are still compared. For a block it is the save's number and
28 bits of its sum. A block's batch is found by a binary search of its first part's stream. Not finding it is a conflict
only if both neighbours are known, so a trim or an older event still gives `TRIMMED`, which is then true. A block's save
with no parts counts as stored once it is overtaken, as any other save does.

The verdict says whether a bundle's events have fingerprints, so all nodes make the same run. A bundle that was made
again from a run has another checksum than its verdict, and gives none.

| Option | Why not |
| --- | --- |
| Answer "stored" whenever the payloads match | A worker that gave the same bytes another cursor would be told that this cursor was stored. A block's payloads cannot be found at all |
| Keep the last few sums of each token in the state | It costs memory for each of 2 million shards, and fails for any later retry |
| Keep the cursors themselves in runs | They can be longer than the events |

## Cost

Blocks of runs have a new codec from version 4. An append with a cursor or with several events takes about 4 more bytes
on disk, and so does a block's batch from a client other than Go. Sorting takes 16 more bytes for each append, and
unpacking a bundle hashes it once more. A conflict passes for a repeat once in 2^28. Batches that were stored before
`upgrade finish` have no fingerprint.

## Test

`TestALateRepeatIsToldFromAConflict`, `TestFingerprintsAreKeptAmongEventsThatHaveNone` and
`TestOnlyTheBundleThatWasCountedHasFingerprints`. `TestRepeatsAreComparedWhileAServerIsPausedJustAfterAnotherRestarted`
no longer allows `TRIMMED`.
