# A door that was cut off from a quiet set kept its clients

## Found by

An independent test of suspected faults, on real processes.

## How it showed

An append waited about 3.5 s, though other doors reached the set.

## Cause

With no other door storing on the set, the leader could not tell a dead link from slow disks. So it allowed the door 3 s.

## Fix

A door probes a node whose receipt is 0.2 s late, and the node answers without using its disk. If most of a set's nodes are silent
after 1.2 s, the door reports itself as blocked for good. By then the leader's own polls have shown whether the set is down for
all. The append took 1.6, 1.6 and 1.9 s on real processes.

Counting the leader's polls as proof that the set stores was not built. A node with a slow disk answers polls too, so clients
would have moved in circles.

## Cost

Up to five small frames a second on a link whose receipts are late. The wait is still twice that of a set which other doors are
using.

## Test

`TestADoorThatIsCutFromAQuietSetIsSoonLeft` in `internal/testing/nodesim`.
