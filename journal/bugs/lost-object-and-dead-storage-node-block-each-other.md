# A lost object and a dead storage node blocked each other

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

`set replace` of the dead node waited for the lost object, and `set accept-loss` was refused because of the dead node. No release had this bug.

## Cause

A change of members ended only on the word of nodes that had opened every archived run's object.

## Fix

If a change drops only a minority of a set, and none of those nodes answers, it is enough that a majority has copied all that is on disks. We did not count a missing object as opened, since a live node that leaves may have the last copy, and be about to put it back.

The set now drops the dead node, so `set accept-loss` works. The command `set replace` still waits, and names the lost object, until that object is back or its loss is accepted.

## Cost

None. A node that is only paused counts as dead here, so keep its folder until the status is healthy.

## Test

`TestALostObjectHoldsUpTheReplacementOfALiveNodeOnly` in `internal/sets`.
