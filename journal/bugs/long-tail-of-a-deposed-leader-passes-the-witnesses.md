# A deposed leader's uncommitted entries passed for a later commit

## Found by

An independent test of the servers, on real processes.

## How it showed

A leader logged entries that never committed, and died. The others confirmed an append, and then their disks went back. Their
witnesses were intact, and yet the cluster went on from the deposed leader's log.

## Cause

The witness kept the index of the last commit and not its term, so any log that was long enough passed.

## Fix

The witness keeps the term too, and the freshest log must hold that very entry. See also [the case of two empty disks](two-empty-disks-and-a-lagging-server-reuse-numbers.md).

## Cost

None.

## Test

`TestLongTailDoesNotPassForACommit` in `internal/authority/consensus`.
