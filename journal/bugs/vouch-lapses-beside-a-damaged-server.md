# A vouch lapsed beside a damaged server

## Found by

An independent test of the fixes for recoveries.

## How it showed

Two damaged servers were vouched for 12 s apart, and no leader came.

## Cause

[A vouch lapses](../lapsing-vouches.md) unless a majority shows that it has no leader. A damaged server that still had its witness sent no message that showed that.

## Fix

Its requests for the damaged entry say so.

## Cost

None. Release 0.5.0 ignores the flag.

## Test

`TestAVouchLastsBesideADamagedServer` in `internal/authority/consensus`.
