# A backup that took a new cut collided with its own last try

## Found by

An independent test of backups and restores.

## How it showed

With one server to ask, a backup that trims had overtaken failed with "already taking a backup", though no other ran.

## Cause

The command asks again at once, and the server had not yet noticed that the last stream was dropped.

## Fix

A server waits up to 3 s for the running backup to end before it refuses another.

## Cost

A command whose first server is really busy moves to the next 3 s later.

## Test

`TestABackupWaitsForOneThatIsEnding` in `internal/testing/operations`.
