# A backup in one file lacked events that its own readers needed

## Found by

A trial of the unreleased rules that wait for readers, on real programs.

## How it showed

A worker caught up and took new snapshots while a backup of 45 s ran, so retention rightly trimmed, and the storage nodes freed the events. The file passed every check.
In the restored cluster, 199,859 of 200,000 confirmed scans were in neither the inbox nor the pool, and the only snapshot was gone.

## Cause

A file has the cursors of its instant, but takes over any trim that overtakes the copying. That was harmless while retention did not depend on cursors.

## Fix

The check of a new file asks whether the file's own rules keep any of those events for a pool, a worker's state or a group, and fails if so.

| Option | Why not |
| --- | --- |
| Refuse every file that a trim has overtaken, as a repository begins again | A busy cluster with any rule could then take no file, though the events were due anyway |
| Have storage nodes free nothing during a backup, as the sending server does | It would let such a backup succeed, and is the better end. It needs a new message, and must reach whichever node rewrites the archive. The check would still be needed behind it |

## Test

`TestANewBackupIsRefusedIfItLacksEventsThatItsRulesKeepForAReader` in `internal/backup`, which failed before.
