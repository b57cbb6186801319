# The manual's cure for a trim stopped a new PostgreSQL worker

## Found by

An independent test of the clients and connectors.

## How it showed

In a cluster that had been recovered, an operator moved a new projection past trimmed events. The worker exited, and said that its tables might have lost events.

## Cause

The row had a number and no mark, and such a read is refused past a fork.

## Fix

The manual now says to set an empty mark to `'any'`.

## Cost

None.

## Test

None, since only the manual changed.
