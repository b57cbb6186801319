# A lost object and a dead storage node blocked each other

## Found by

An independent test of the archive's checks, on real processes.

## How it showed

`set replace` of the dead node waited for the lost object, and `set accept-loss` was refused because of the dead node. No release had this bug.

## Cause

A change of members ended only on the word of nodes that had opened every archived run's object.

## Fix

At first the set dropped a node that did not answer. That [could lose the last copy](replaced-node-never-puts-back-the-last-copy.md), so now `set accept-loss` leaves such a node out.

## Cost

None.

## Test

`TestALostObjectCanBeGivenUpWithoutADeadNodeThatIsBeingReplaced` in `internal/server`.
