# One damaged bit in an evicted index cost its whole object

## Found by

Flipping one bit in an object's index after every node had evicted its own. No release had this fault.

## How it showed

Reads of that run failed for good, though every block was sound. `set accept-loss` could only give up the whole object. Release 0.6.0 mended such damage by itself.

## Cause

The nodes' indexes were [turned into a cache](../index-cache.md), but they were also the only spare copies. No block can be found or checked without the index, so a few bytes decided about 18 GB.

## Fix

A node evicts an index only once the archive has [a second copy](../index-cache.md#the-second-copy), and both have read back. A new disk fetches each index that has none.
A damaged one is read around, and mended from the other. The copy also gives a new node the index of a lost object, so that `set replace` ends.

## Tests

`TestADamagedIndexThatAllNodesHaveEvictedCostsNoEvent` failed before the fix. It and the other tests are in the files `index_copy_test.go` of `internal/server`, `internal/storage` and `internal/storage/run`.
