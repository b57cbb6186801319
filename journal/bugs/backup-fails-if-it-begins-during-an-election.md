# A backup failed if it began just as the leader fell silent

## Found by

An independent test of the servers under load.

## How it showed

The leader was paused, and `backup` began at once. It failed after 3.7 s for want of a leader, though a new one had been elected in the first second.

## Cause

The command allowed 0.5 s for an election, as `status` does. Its first status waited for the silent server, and so used all of that time on answers from before the election.

## Fix

A backup asks again until there is a leader, or `--timeout` has passed.

## Cost

In an outage, a backup fails only after its timeout.

## Test

`TestABackupWaitsForALeader` in `internal/cli`, which failed before.
