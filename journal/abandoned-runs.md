# Runs of a history that was given up

## Problem

A run's name says which log indexes it covers, and the store skipped every entry that a run covered. After a vouch, new
entries reuse indexes. With the last segments of one server's log removed, an append was confirmed and read back as an old event's bytes.

The cause is that a run was trusted for entries that the server had not seen committed. We found five ways to get such a run:

1. The server sealed it, and then lost the end of its log. No vouch is needed if all logs go back together.
2. It came with a peer's snapshot. Merges do not stop at snapshots, so it usually reaches further.
3. A copy from a peer broke off, and left runs but no snapshot.
4. The log and the snapshot are gone, and `runs` is not.
5. A repair took it from a peer that was left with the old history.

A snapshot can be of the old history too. Such a server compared only the entries that its log still had, so it followed the
new leader until that one reached its snapshot: 4,652 entries in the test. Terms never go down along a log, so a
higher term below the snapshot's index now stops it at once.

## Options

| Option | Why not |
| --- | --- |
| Drop runs when the operator vouches | The other servers are never vouched for, and follow the same shorter log |
| Put the last entry's term in each run | A new format, and released runs would stay exposed |
| Compare each replayed entry with the run | It would not show events that only the run has, and reads the whole run |
| Merge only below the snapshot | A peer's snapshot moves on during a copy, and a quiet cluster would never archive |
| Drop all runs past the log at every start | A replacement that restarts would cut up a sound run of 4 GB |
| **Drop those with no evidence, and bind copied ones to a term** | Chosen |

A history that replaces another begins with a higher term. So a peer sends the term that it has applied with each run, and the receiver keeps it in
the name of an empty file until its own log has passed the run. An entry inside the run with a higher term proves the run wrong, and
an election after the run's end proves nothing. The append path pays one atomic store and one load for each entry.

The server stops when that happens, since the entries that it skipped must be applied again, and a start already does that.

## A run that holds both

A merged run may hold the only copy of events before the snapshot, and lost ones after it. It is written again with what
the snapshot's state accounts for. Event indexes would not do for that, since ended ranges have none.

Merges are counted off from the end of a longer run, so that server would then merge other stretches than its peers, and could
not use their files. The old boundaries cannot be worked out from the run. It therefore takes a peer's runs for that stretch before it merges again.

## What is left

- If several servers shorten runs at different snapshots at once, they can end up with different boundaries. Reads stay right, but a repair or
  the archive then reports an overlap, until that server is emptied and copies its history again.
- Events that the lost entries trimmed stay gone if their run was written again. A read says that they were trimmed.
- If vouched servers with empty disks use a term again, the terms prove nothing, as in Raft itself.
- A peer that has not applied the asker's term gives no runs until it has, even sound ones.
