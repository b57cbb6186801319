# One node's hung archive delayed a backup

## Found by

A trial of a suspected fault.

## How it showed

The bucket stopped answering the server that took a backup. The backup waited a minute before it turned to another.

## Cause

Only the wait for a node to begin was bounded.

## Fix

A node that gives neither bytes nor a sign of progress for 15 s gives way to the next. That happens only once for each of the set's other nodes, so an archive that is merely slow still gives a backup.

## Cost

With a very slow archive, a run may be begun again up to twice in a set of three.

## Test

`TestABackupLeavesANodeWhoseArchiveIsSilent` in `internal/server`.
