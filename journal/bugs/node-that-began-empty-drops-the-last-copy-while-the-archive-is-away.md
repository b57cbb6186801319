# A storage node that began empty dropped a last copy while the archive was away

## Found by

An independent test of local work beside the archive, on real processes. No release had the fault.

## How it showed

A node of a new set stored 1,600 events, and was paused before the set's first seal. Its peers archived the run and evicted its index.
The node woke during an outage of the archive, took the run's name and deleted its bundles. The archive came back without the object,
and `set accept-loss` gave up all the events.

## Cause

[An earlier fix](../local-work-first.md) let a node that began empty take names until it had first caught up, on the ground that such a node
has only later bundles. But it can fall behind before it has ever caught up, and then has the bundles of runs that are archived meanwhile.

## Fix

A node that has bundles of a sealed window decides for each run, however it began. When its ledger begins, it notes the sealed cut, and
how many windows before that its oldest bundle names. It takes the name only of a run that ends before all those windows.
A run does not say how many windows it has, so each later run counts as one.

## Cost

A node that restarts with bundles from long before the sealed cut can wait for the archive, for a run of which it has none. It did so before, too.
A new node waits in the same way if more windows were sealed between its first bundle and its first ledger than it has runs for them.

## Test

`TestANodeThatBeganEmptyKeepsItsLastCopiesWhileTheArchiveIsDown` in `internal/server`. `TestADeadNodeIsReplacedWhileALargeArchiveIsDown`
shows that a new node still takes the names while appends go on.
