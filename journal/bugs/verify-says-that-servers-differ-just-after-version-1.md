# `verify` said that sound servers differed, just after they had opened data of version 1

## Found by

`TestACrashAtAnyStepOfTheUpgradeLosesNothing`, which failed once on a busy machine.

## How it showed

All three servers had different digests of their states, though the status was healthy. It did not show again in about 1,000 runs.

## Cause

The servers start from different snapshots of version 1, so each has the verdicts from its own snapshot on. Those are in the state until the first seal, which usually comes before the status is healthy.

We first suspected a snapshot that reads live state, but delaying each server's by a different time changed nothing. Verifying straight after the start showed it in several of the 64 cases.

## Fix

Until that seal, a server says that it cannot be compared yet, and asks for another `verify`. The tests repeat the command for that answer alone.

## Cost

A `verify` in that moment fails, and must be repeated.

## Test

The same test now also verifies straight after the start.
