# Sending one event to many streams ate the reserve

## Found by

An independent test of runs and full disks, on real processes.

## How it showed

Each notice of 8 kB went to 64 streams. The servers filled their disks to the last 12 MiB, and a large trim then freed nothing, since no run could be rewritten.

## Cause

A window claimed as much space as its bundles took. A bundle compresses the copies to one, but a run sorts them apart, and was 60 times as large.

## Fix

A window claims the uncompressed size of its events. On a disk that is nearly full, appends of events that compress well may therefore wait until their window is sealed.

## Test

`TestAWindowClaimsAsMuchSpaceAsItsRunTakes` in `internal/storage`.
