# A recovery waits for an hour that `reopen` had ended

## Found by

An independent test of the fixes to recoveries. It was never released.

## How it showed

A restore waited for an hour, and `reopen` ended that. A later vouch, with every witness left, waited for an hour again.

## Cause

So that a recovery does not cut that wait short, the hour counts as the longest lease. The record and the witness copy it, and lower nothing within one epoch.

## Fix

It is open. Letting a `reopen` lower them is not safe as it stands, since a server on an old disk would replay it, and forget a long lease from afterward. The record would have to tell an unknown lease from a real one. We keep the fix that caused this, since without it two workers could hold a shard.

## Cost

A second `reopen`, which the status asks for.

## Test

The trial of this name in `knownbugs`.
