# Resuming a source again under one grant stored its items twice

## Found by

An independent test of the four clients.

## How it showed

A handler whose connection had broken called `ResumeSource` again, and 100 items became 160.

## Cause

All four clients started from the cursor that came with the grant.

## Fix

They start from the latest cursor that the lease or block has taken, as [an inbox's
reader](second-inbox-read-of-a-block-stores-events-twice.md) does. A second call is thus the safe way to go on after a reconnect.

## Test

The conformance rule `ASecondResumeOfASourceGoesOnWhereTheFirstStopped`, for all four clients.
