# A trim freed no space on the leader while the archive was down

## Found by

An independent test under the conditions of production.

## How it showed

A restarted server with evicted indexes kept its trimmed local runs for as long as the archive was down, so a lone server stayed full.

## Cause

A round of reclaiming sampled the archived runs first. Each failed after seconds, so the round's time was gone before it rewrote a local run.

## Fix

The local runs go first, and each kind has a round's time to itself. Sampling stops at the first failure that may be an outage.

## Cost

A round may last twice as long.

## Test

`TestALocalRunIsReclaimedBeforeTheArchiveIsAsked` in `internal/storage`.
