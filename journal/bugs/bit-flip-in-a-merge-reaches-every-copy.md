# A bit that flipped in one server's memory during a merge changed an event on every server

## Found by

A reading of the journal, and then an independent test on real processes.

## How it showed

One bit of an event was flipped in the server that was merging. Both peers copied its run, all three deleted their parts, and the event read back changed. `verify` said that they agreed.

## Cause

A run's checksums are made from what the writer has in memory. A sorted run was compared with its bundles, but a merged or rewritten one was installed unread, and peers checked only its own checksums.

## Fix

Every merge or rewrite is read back and compared, event by event and range by range, with its parts, which are read afresh. It may lack only events that are trimmed. A peer compares an offered merge with its own parts too, and merges by itself if they differ. If its own parts are damaged or archived, it relies on the merger's check.

Sums that add up across runs would spare the second reading, but need a new format, and do not survive a trim inside a span.

A prune deletes a run's only copy too, so it makes each new run twice and compares the checksums. So do a backup and a restore, for each run that they write again to leave out trimmed events or to cut it.

## Cost

The node that merges reads and unpacks the parts a second time, and the result once. Each peer now unpacks both. A rewrite of an archived run downloads its object twice, and so does that of a prune, a backup or a restore. This has not been measured at full load. No format changes.

## Test

`TestAMergeThatChangesAnEventDoesNotReplaceItsParts` and `TestAPeersMergeThatChangedAnEventIsNotCopied` in `internal/storage`, `TestExportNoticesARunThatComesOutOtherwiseASecondTime` and `TestARestoreNoticesARunThatComesOutOtherwiseASecondTime`.
