# A full node that was restarted never freed its trimmed runs

## Found by

An independent test of runs and full disks, on real processes.

## How it showed

A full follower restarted after its peers had merged runs that it had with runs that it lacked. It kept 400 MiB of trimmed runs, and stayed full.

## Cause

A node frees only runs that it knows to be of this history. It learnt that from the ends of its peers' runs, but its own now ended inside one, which it had no room to copy.

## Fix

When it has no room for a peer's run, it reads only that run's list of cuts, and trusts those of its own runs that end at one with the same digest.

Counting what a copy will replace as room would be wrong, since the parts go only after the copy is whole.

## Test

`TestAFullNodeThatRestartsStillFreesItsTrimmedRuns` in `internal/storage`.
