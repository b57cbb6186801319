# An erasure waited for a damaged object, and nothing said so

## Found by

An independent test of the change that [keeps bundles until their object has been read](lagging-server-drops-the-last-copy-with-its-log.md). No release had it.

## How it showed

One block of an archived object was damaged, and a node that still had old bundles was restarted. `erase` then never ended, while the status was healthy and the node logged nothing.

## Cause

The node rightly kept its bundles, since the object did not read back. But `readObjectsBack` dropped the error, and only tried again.

## Fix

`Archiver.ReadBack` notes an object that is missing or damaged, or has a block that cannot be read, as a reader or the scrub does. The status and `erase` then say that the node
"cannot read its archived history", and name the run, and for a damaged block the way on. That ends when the object is put back, or `set accept-loss` has written it again.

## Cost

The node reads the failed block again from time to time.

## Test

`TestANodeThatKeepsBundlesForADamagedObjectSaysSo` in `internal/server`.
