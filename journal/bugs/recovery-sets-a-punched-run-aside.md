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

Taking zeros for a trim would let a disk's damage delete events on other nodes. A checksummed note of the trims, written over the first dead block, would need no space either. But every reader of runs would have to heed it, and we have not built that.

## Cost

On a disk with no free byte, a trim frees nothing until it covers a whole run. The space of that one then serves to rewrite others.

A recovery still does not roll such a trim forward, which is a known issue. Reads of those events, feeds and backups then wait for an operator.

## Test

`TestAFullDiskLeavesARunSoundThatKeepsEvents` in `internal/storage`. With `PUNCH`, `models/cut.pml` is safe in 1.6 million states. `PUNCH_KEPT` is the old rule and `STRICT` the known issue, and both fail.
