# `run` started a command whose processes it could not follow

## Found by

The trial `step-that-resets-its-limits-outlives-a-killed-run`. It was a known issue of 0.6.0.

## How it showed

With no cgroup, a process that had reset its limits, as `su` does, still ran when the shard had a new holder.

## Cause

Where `run` could make no cgroup, it printed a warning and went on with a weaker way of finding processes.

## Fix

It starts nothing there, unless it is given `--no-cgroup`. It checks before it waits for the lease, and again when it puts the guard in the cgroup.

## Cost

Most containers, and macOS, need the flag.

## Test

`TestRunStartsNoCommandThatCanHaveNoCgroup` in `cmd/driftproof`, which fails without the fix.
