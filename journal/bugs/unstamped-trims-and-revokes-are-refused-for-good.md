# Trims and revokes with no stamp were refused for good on a busy cluster

## Found by

An independent test of the fix.

## How it showed

After 17,000 seeks, every first trim with no stamp was refused as one that had been refused before. No release had this
bug.

## Cause

The state forgets the older half of its subjects, and then counts every unknown one as decided. [The fix for late
copies](late-unstamped-command-takes-effect.md) took that for a refusal.

## Fix

Only a refusal that is still remembered counts.

## Cost

A copy with no stamp of a refused trim is caught only until 8,192 to 16,384 other subjects have been decided. One with a
stamp always is.

## Test

`TestForgottenSubjectsDoNotEndTrimsThatHaveNoStamp`.
