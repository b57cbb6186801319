# A trim of archived events filled the leader's disk

## Found by

An independent test of trims, erasure and the archive, on real processes.

## How it showed

A trim of an eighth of each archived run made a leader with 400 MiB free fetch a dozen of them, and appends waited for
17 s.

## Cause

A disk that is short of space rewrites runs that are a sixteenth trimmed. That included archived runs, whose rewrites
only take space.

## Fix

An archived run is rewritten only when it is half trimmed, and [at the pace of the
uploads](erasure-of-archive-fills-leaders-disk.md).

## Cost

None.

## Test

`TestAShortDiskFetchesNoArchivedRunThatIsMostlyKept` and `TestRewritesOfArchivedRunsKeepPaceWithUploads` in
`internal/storage`.
