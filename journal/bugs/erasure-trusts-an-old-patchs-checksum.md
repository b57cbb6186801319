# An erasure trusted the checksum of a patch that was in the store already

## Found by

Reading [the patches](../erasing-by-patches.md) again, minutes after they were added. No release had this fault.

## How it showed

A leader leaves a patch uncommitted, and it rots. The next one makes the same patch, and its look for an object of that name fails for a moment. The old object was then deleted, and the damaged block's events were lost.

## Cause

The store refused to write over the object, and that passed for success. So the node took the object for one that was just made, whose checksum counts as reading it back. But a store's checksum is of the bytes that it was given.

## Fix

`PutLike` says that the object was there, and such a patch is read through.

## Tests

`TestAPatchThatWasThereAlreadyIsReadThrough` failed before the fix.
