# Auditing the rebuilt system

The audit was written for the first release. It knew nothing of storage sets, blocks, groups, erasure or the other clients, its proxies
dropped the renewals that now travel over UDP, and it peaked near 50,000 events/s. This records how it was extended, again from the documents alone.

| Problem | Options | Choice, and why |
| --- | --- | --- |
| Faults on servers and on sets should overlap | Two free-running tracks; or rounds of one fault on each | Rounds. `verify` and a healthy status need every node, so with free tracks one track's faults would fail the other's wait, and damage could pile up on a majority |
| The record has two lines for each batch, of about 10 events | Sample the batches; or make them larger | `--batch`. Every event is still checked, and a million a second leave a record that fits in memory |
| Events are compressed on disk, so a search for erased ones could pass while they are still there | Read the formats; or write events that no codec packs | Random events with a needle in the middle. The same search must find the needle before the trim, or the check fails |
| A block's holder is not told its events' numbers, and a save leaves no event | | The cursor counts the items and names its batch. Each grant's cursor is compared with the events of earlier tokens, and with the last confirmed batch |
| An upgrade promises that running workers go on | Run the new client against old servers; or the old client throughout | The earlier release's own audit program is the old client. Its records have the same form. The upgrade steps put nodes before clients, so the other way is not promised |
| Python and TypeScript | A driver that a Go worker commands; or whole workers | Whole workers. A pause or a cut must strike the client itself, and `held` must be read in its process |

The Python and TypeScript consumers check the bytes of only the first event of each span. Making a payload takes them some hundreds of multiplications
in an interpreter, on the loop that also renews. The Go readers check every byte.

An erasure is never paired with a fault on a set. The documents let a node that returns on an old disk erase it later, so the search would rightly find events there.

[Runs of the audit](measurements/audit-runs.md) has the results.

## A backup that held a damaged run

Two seeds of the long search took a backup that could not be opened. An export checks a run's blocks and pages as it reads them, but an open run keeps its
footer and top in memory. If the disk damaged those after the run was opened, the export copied them unchecked, and the backup succeeded. The export now reads
them from the disk again. A test that damages an open run fails without that. We inferred the cause from the two messages, and did not replay the seeds.
