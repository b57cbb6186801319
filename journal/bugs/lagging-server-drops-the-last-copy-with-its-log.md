# A lagging server drops the last copy of events with its Raft log

## Found by

An independent test of local work beside the archive, as a lead. A trial on real processes confirmed it.

## How it showed

A server had 30 events in its Raft log, and was down while its peers sealed and archived them. The archive lost the object, and the server
returned. `set accept-loss` gave up all 30.

## Cause

There were three causes, and only the first is about servers.

1. The state kept no verdicts of set 0's sealed windows, and a server kept none of their entries, since a majority of the servers' disks takes the log with it.
   That overlooked the archive, which holds the only copy of an old run. A snapshot, or an ordinary cut of the log, dropped the entries.
2. A node of any set dropped its bundles for an archived run's index or name, whether that came from a peer, from the index's copy in the archive, or from the ledger.
   Only whole runs were guarded by a look at the object, and bundles only while the archive was down.
3. `set accept-loss` asked for bundles only where no node had a run's index. That is why it gave up bytes that were still on a disk.

## Fix

The missing rule is that **only a whole run, or an object that the node has read, replaces bundles.** `replacesBundles` alone says so, for the bundles, their noted verdicts,
the node's report to the leader and an erasure. So a node may now take any index or name, and the two checks that forbade it are gone. One of those could hold up a replacement beside a lost object.

From version 8 the state keeps set 0's verdicts as it does those of other sets. A server lets its log go only after it has looked at each kept window. If it has no run
that replaces one, and no peer offers a whole one, it first copies the entries to its bundle log. It does the same before a snapshot replaces the log.

`set accept-loss` asks for the bundles of a lost or damaged object's windows. Each node sorts them into temporary runs, and writes the run again from those.

| Option | Why not |
| --- | --- |
| Refuse the index until the object has been read | A new server replays the leader's whole log on a quiet cluster, so it would not vote while the archive is down |
| Hold the Raft log until the run is here | A log goes only from its start, so one lost object would fill the disk |
| Sort the server's windows into runs before the snapshot | A server that dies within a window has only a part of it, and has no verdict for the last entries |

## Cost

The state and its snapshots have the verdicts of one or two more windows of set 0, and of about 16 while a server is away. The log is cut up to a beat later.
A node that has bundles of an archived run reads that object once, and an erasure waits for that. If the object is lost, the erasure waits for `set accept-loss`.

This fix left three cases, which have since been fixed: [a node that is replaced](replaced-node-leaves-with-the-last-copy.md), [a server with no room](full-server-drops-the-last-copy-with-its-log.md), and [damage in an old object](returning-node-misses-damage-in-an-old-object.md).

Windows of set 0 that were sealed before `upgrade finish` have no verdicts, and no release can change that. At version 7 every server must apply the log as 0.7.0 does, which forgets them at the seal, so a snapshot has none.
That matters only to a server that lacked the window's run, since one that has it keeps it until it has read the object.

## Test

The four tests in `internal/server/lagging_copies_test.go`. `TestANodeThatBeganEmptyKeepsItsLastCopiesWhileTheArchiveIsDown` no longer forbids the name, and still demands the bundles.
