# A disk from the time of one server led alone

## Found by

It was a known limit. An independent test showed that it needs no cut in the network.

## How it showed

A cluster grew from one server to three. After a power cut, server 1 started first, on a disk from before the growth, or with its
log cut short to that point. It led alone, and confirmed numbers again.

## Cause

The same as in [the case of two old disks](two-old-disks-of-five-bring-back-the-old-members.md). A lone voter had nobody to hear.

## Fix

The same.

## Cost

None beyond that of the same fix.

## Test

`TestDiskFromTheTimeOfOneServerDoesNotLeadAlone` in `internal/authority/consensus`.
