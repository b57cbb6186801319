# After a vouch has lost a trim, a read says "trimmed" for events that one node still has

## Found by

An independent test of the fixes for `set accept-loss`.

## How it showed

Two nodes of a set carried out a trim of 200 events while the third was away, and a vouch then lost that trim. Reads
gave 0 or 53 events and then `TRIMMED`, though the third node alone served all 200. `set accept-loss` was refused, and
advised saving the events with `read` and then trimming them, which would have deleted the rest.

## Cause

Each page is asked of one node, and its `TRIMMED` is final. Nodes that have freed a run do not fetch a peer's fuller
copy.

## Fix

None: the bug is open, and the two ways below were only weighed. All events that it concerns are ones whose trim had
been confirmed.

Asking the other nodes after a `TRIMMED` would make every read at an accepted gap wait for a dead node, since a node
cannot say which kind of gap it has. Copying the fuller run back would be the proper cure, and needs a new kind of
repair.

## Cost

None.

## Test

The trial of the same name in `knownbugs`.
