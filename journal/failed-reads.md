# A failed read says nothing about the disk's bytes

The log took a sector that gave `EIO` for one with a bad checksum. That suits a server with peers, which repair it. But an `EIO` may pass, as when a cable or a
network disk fails for a moment, and three bugs destroyed sound bytes for it. The rule is that **nothing is written over or forgotten because of bytes that were never read.**

| Where | What happens |
| --- | --- |
| The log, at a start | Only intact sectors of the last write are written again. New writes get numbers above any that the unread sectors could hold |
| The log of a lone server, at a start | It does not open if a failed read hides any entry, its end or its receipt. Nothing is changed |
| The log, while it runs | The entry counts as damaged, so a peer repairs it. Its place is kept, and it is read again twice a second |
| A run that a peer asks for | The unread sectors are sent as zeros, since the peer checks every byte and may lack only the rest |
| A run, in a recovery | The cut waits until the read has failed for 10 s, and then leaves the run to the repairer |
| A run that is pieced together | An unread sector comes from another copy. If none has it, the file is kept |
| A storage node's small files and folders, at a start | The node does not start. Nothing is changed |

`disk.ReadAround` is the one function that finds such sectors.

The simulation's seeds from 8,000,000 to 8,999,999 fail reads at random, on disks that the cluster can spare. The first 36 found nothing. The fixed set has none of them.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Fail every start that meets `EIO` | One bad sector would end a server that its peers could repair |
| Let a lone server start, and scan its segments again later | It would need a second way to build the log's index, beside writes. A restart does the same |
| Prefer an earlier write to later ones that only record a loss | A vouch may have followed those |

## What it costs

A lone server with a sector that stays unreadable no longer starts. Its operator copies the folder with a tool that skips bad sectors, and the copy then has ordinary damage.

## What remains

- A server with peers that cannot read the end of its log at a start still records that it has lost writes, and is filled by the others. If that strikes a majority at once, they need a recovery.
