# Trims freed nothing once another program had taken every byte

## Found by

It was left over from [the work on full disks](../full-disks.md), and then shown on real processes.

## How it showed

Another program filled all three servers' disks, and went on for long enough to take their ballast too. A trim of everything then freed nothing.

## Cause

Freeing space needed space twice. A run loses its trimmed events by being written again. We fixed that first, and the trial still failed: the trim was not even logged,
since the log was in a segment that grows as it is written.

## Fix

- A server keeps a second ballast of 4 MiB. It gives that up 128 KiB at a time, and only while a write of its log is stuck on a full disk. So the other program gets at most a piece at a time.
- A node that has no room for a rewrite first punches the wholly trimmed blocks out of the run's file, through the deletion gate. It does so only if that makes enough room, and never to a file with another hard link. We [later limited that](recovery-sets-a-punched-run-aside.md) to runs that keep no event.

Between the punch and the rewrite the run fails its checksums, but only in blocks that a rewrite does not read. So a crash there loses nothing, and the next round ends the job.
If the other program takes that space too, a feed cannot pass the run until there is room. Reads of kept events go on.

We also thought of writing the new run over the old one's start. That is safe from other programs, but needs the start to be trimmed, and fails on file systems that copy on write.

## Cost

4 MiB on a server with less than 4 GiB free.

## Test

`TestATrimFreesSpaceOnADiskThatHasNone` in `internal/storage`, `TestTheLogsBallastGoesOnlyWhileTheLogNeedsRoom` and `TestPunchingSparesAFileThatHasAnotherLink`.
