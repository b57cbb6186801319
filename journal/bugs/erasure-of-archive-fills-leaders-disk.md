# An erasure copied the archive onto the leader's disk

## Found by

An independent test of trims, erasure and the archive, on real processes.

## How it showed

With room for 7 of 30 archived runs, the leader held about 15 rewritten ones at once. It fell below its reserve, and
appends waited for over 20 s.

## Cause

The rewrite of an archived run frees no local space, and stays on the disk until it is uploaded. Nothing waited for the
uploads, and the only brake left 64 MiB free, far inside the reserve.

## Fix

Such a rewrite must leave the reserve and 16 MiB free. While earlier ones wait for their uploads, it must leave 512 MiB,
and together they may have 256 MiB. Runs that keep nothing are exempt, as are up to 16 that keep under 1 MiB, because
they free a full archive, which in turn frees a full disk. In the same test the leader now holds 2 runs, and the longest
append takes 0.2 s.

## Cost

An erasure of archived events goes at the pace of the uploads, and on a tight disk does at most a run each second. It
waits, and says so, if the disk has no room for one run beside its reserve.

## Test

`TestRewritesOfArchivedRunsKeepPaceWithUploads` in `internal/storage`.
