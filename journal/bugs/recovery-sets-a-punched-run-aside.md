# A recovery set a punched run aside, with events that nobody had trimmed

## Found by

An independent reading of the code, and then a test on real processes. It was never released.

## How it showed

Three nodes on full disks [punched a trimmed stream](trims-free-nothing-on-a-disk-with-no-free-byte.md) out of a run, and were killed before they had rewritten it. The server's disk then went back to before the run's seal.
After the vouch, the ten events of another stream in that run could not be read, and the status named a missing bundle. With the kill after the rewrite, all were read.

## Cause

A recovery learns of lost trims from the runs' indexes, and a punch changes no index. So it took the run for damaged, made none of its bundles again, and left them to peers. But disks fill together, so the peers had punched it too.

## Fix

A node punches a run only if all of its events are trimmed.

That alone left a recovery blind to the trim, so reads of those events, feeds and backups waited for an operator. Taking zeros for a trim would let a disk's damage delete events on other nodes.
So the node first writes a note over the first dead block, which needs no space either. We had thought that every reader of runs would have to heed it. But only a recovery does, since the log has the trim until then.
It finishes the rewrite, and the new index shows the trim like any other.

## Cost

On a disk with no free byte, a trim frees nothing until it covers a whole run. The space of that one then serves to rewrite others.
A file system that copies on write may have no room for the note, and then nothing is punched.

## Test

`TestAFullDiskLeavesARunSoundThatKeepsEvents` and `TestARecoveryKeepsATrimThatAFullDiskHadOnlyPunched` in `internal/storage`. With `PUNCH`, `models/cut.pml` is safe. `PUNCH_KEPT` and `NO_NOTE` are the earlier rules, and both fail.
