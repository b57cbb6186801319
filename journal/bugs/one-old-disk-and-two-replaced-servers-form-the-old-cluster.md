# One old disk and two replaced servers formed the old cluster again

## Found by

An independent test of the servers, on real processes.

## How it showed

Servers 2 and 3 had been replaced. After a power cut their machines booted too, and server 1 started on a disk from before the
replacements. The three elected a leader and confirmed numbers again.

## Cause

The same as in [the case of two old disks](two-old-disks-of-five-bring-back-the-old-members.md).

## Fix

The same. Only server 1's config names the new servers here, and the other two are a majority without it. That is why a report
passes on whom its sender would wait for.

## Cost

None beyond that of the same fix.

## Test

`TestReplacedServersDoNotFormTheOldCluster` in `internal/authority/consensus`.
