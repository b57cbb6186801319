# A backup to a bucket never got anywhere on a slow link

## Found by

An independent test of what lies outside the cluster.

## How it showed

At a steady 2 MiB/s, 261 MiB crossed the link and nothing was stored. All parts timed out together, and began again
together.

## Cause

Each request had a fixed time, as if it had the link to itself. A backup sends eight parts at once.

## Fix

A request's time begins again whenever it has moved 64 KiB, in either direction. The same test now stores 130 MiB in 66
s.

## Cost

A store that trickles is waited for as long as it gives about 3 kB/s.

## Test

`TestAnUploadIsGivenUpOnlyIfItGetsNowhere`.
