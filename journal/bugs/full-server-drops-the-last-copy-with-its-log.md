# A server with a full disk dropped the last copy with its Raft log

## Found by

Reading, when [the rule for last copies](lagging-server-drops-the-last-copy-with-its-log.md) was written.

## How it showed

A server had 80 events in its Raft log, and was away while its peers archived them. The archive lost the object, and the server returned with no free space. `set accept-loss` gave up all 80.

## Cause

A full disk was excused from that rule in three places, so that its log could go on and bring the trims that free it.

1. A server with no room to copy a window's entries let them go with a warning, both for a snapshot and for an ordinary cut.
2. Any node with a full disk took a peer's index for a copy, since it had no room for the index that it needed before it would read the object.
3. A follower whose log had filled its disk dropped the entries that its peers had sealed, even if they had only the indexes.

## Fix

The missing rule is that **lack of room changes nothing about what replaces a copy.** Reading an object takes no room, and needs only its name. So a node that is short of space reads the objects that its peers name, and all three places now ask `replacedThrough`.
A server that can neither copy the entries nor find them elsewhere keeps its log, refuses a snapshot, and says why. Copying may now use half of the reserve, since the log goes right afterward.

An independent test found a cycle in that. A server that had missed `archive attach` or `archive move` could learn the address only from the snapshot that it refused. The same holds for a log that cannot go on.
So a node that is short of space and fails to read an object now asks its peers to read it. Learning the address from the snapshot would not have helped the second case.

## Cost

A node with a full disk and bundles of archived runs frees them only once it has read those objects, so it waits while the archive is down. If the object is lost, the server's log can fill its disk, and it then stops following until it has more room.
The other servers go on meanwhile.

## Test

`TestAServerWithNoRoomKeepsTheLogThatHasTheLastCopy` in `internal/server`. `TestAServerWithNoRoomTakesASnapshotOnceAPeerHasReadTheObject` shows that a sound object holds nothing up. `TRUST_INDEX` is the flaw in `models/kept.pml`.
