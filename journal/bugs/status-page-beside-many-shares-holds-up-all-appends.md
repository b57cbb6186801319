# With many shares, an open status page held up all appends

## Found by

An independent test of the limits, on real processes.

## How it showed

With 1,000 groups of 1,024 shares, each list of pools stopped appends and renewals for over a second. Four open status pages suspended a lease of 2 s.

## Cause

Every share's position was decoded under one hold of the state's lock.

## Fix

One group's positions are copied under the lock, and decoded outside it. Other readers may take a turn between two groups. So the lags in one list are no longer all of the same instant.

## Test

`TestAppendsGoOnBetweenTheLagsOfTwoGroups` in `internal/authority/replica`.
