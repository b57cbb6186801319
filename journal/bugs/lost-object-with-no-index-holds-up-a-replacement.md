# A lost object with no index holds up a replacement

## Found by

A test of [the second copy of an index](evicted-index-had-one-copy.md). No release had this fault.

## How it showed

An object was lost with the copy of its index, and every node had evicted that index. `set replace` then did not end until the loss was accepted, though the old node had nothing that the new one lacked.

## Cause

The peers had an empty file for the run. A new node makes such a file only if the archive lists the copy of the index, and so it was left with a hole in its history.

## Fix

While the members change, a node takes such a run by its name. The archive must show that the object and the copy are both lost, and every peer must say that it has no more than an empty file.
So the node that leaves cannot have the last index. The earlier rule for a lost object then ends the change, once no peer has its events.

Some peer must have that empty file. `set accept-loss` removes those before it searches for other copies, and a node that made one again would take none.

## Tests

`TestALostObjectWithNoIndexHoldsUpNoReplacement` in `internal/server`, which was an expected failure, and `TestANodeThatHasAnIndexDoesNotSayThatItHasOnlyTheName` in `internal/storage`.
