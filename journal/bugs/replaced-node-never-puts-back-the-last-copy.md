# A node that was paused while it was replaced never put the last copy back

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

An object was lost, and one node still had its run. That node was paused during `set replace`, and was dropped. Once it ran again it did not put the object back, and `set accept-loss` offered to give the events up.

## Cause

A change of members did not wait for the archived runs if the node that left did not answer. It took a brief silence for death.

## Fix

A change always waits until a majority has opened every archived run, so the node is still a member when it returns. We did not demand a long silence, since no length tells a pause from death.

To keep [a dead node from blocking it](lost-object-and-dead-storage-node-block-each-other.md), `set accept-loss` leaves out a silent node that is being replaced, once the others have copied all that is on disks. The dry run names that node, and the real run is refused without such a dry run.

## Cost

While the archive is down or an object is lost, the replacement of a dead node does not end. Both lists of members stay in force until then.

## Test

`TestANodeThatWasStoppedWhileItWasReplacedPutsTheLastCopyBack` in `internal/server`, and `TestALostObjectHoldsUpTheReplacementOfASilentNodeToo` in `internal/sets`.
