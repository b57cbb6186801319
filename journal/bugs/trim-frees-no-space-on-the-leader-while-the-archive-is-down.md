# A trim freed no space on the leader while the archive was down

## Found by

An independent test under the conditions of production.

## How it showed

A restarted server with evicted indexes kept its trimmed local runs for as long as the archive was down, so a lone server stayed full.

## Cause

A round of reclaiming sampled the archived runs first. Each failed after seconds, so the round's time was gone before it rewrote a local run.

## Fix

The local runs go first, and each kind has a round's time to itself. A round leaves the archived runs alone if the archive is silent for 6 s, or once failed reads have taken 5 s, since the next trim waits for its end.
An erasure and the mending of objects follow [the rule](../local-work-first.md) too.

## Cost

A round may last twice as long. One that has work in the archive sends one more small request.

## Test

`TestALocalRunIsReclaimedBeforeTheArchiveIsAsked` and `TestRunsOnTheDiskAreRewrittenWhileTheArchiveIsSilent` in `internal/storage`.
