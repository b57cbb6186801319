# A worker's state after a takeover

## Problem

A worker that drops repeated scans must remember each parcel's last. A new holder could only read the block's 31,250 shards again, which took 99 s for 250,000 events in a trial.
The same trial loaded a snapshot and replayed the inbox in 2.3 s, with no change to the servers. The clients now do that.

## Choices

| Question | Chosen | Others, which were not built |
| --- | --- | --- |
| Where a snapshot goes | A stream of its own, whose cursor names the latest whole one | With the block's batch, which would be atomic. But a batch has 4 MiB at most, and groups would read it |
| When that stream is held | Only while a snapshot is written | For the whole grant. A stuck handler would then keep the next holder from starting |
| Who writes it | The reader, between two pages | The background. That needs a second copy of the state, and a wait for the cursor |
| Who trims | A rule, which [spares the latest whole snapshot](bugs/unfinished-snapshots-push-out-the-whole-one.md) | The holder. Its key may not trim, and letting a write key delete is a poor trade |
| An event that the state refuses in a replay | It is left out, since only a seek can have passed it | A list of seeks, which the service does not keep |

A snapshot is a function of the inbox's first so many events. So any holder's is right, as long as the stored cursor has reached it, and the fence is needed only to keep an old one from replacing a newer.
The writer takes the stream's lease first, and checks its block's second. A later holder must wait for that lease to end, which fences it.

A quiet block would never reach 100,000 events, and the inbox's retention would take the few that it has. Hence the ten minutes. A new holder cannot tell the age of what it has replayed, so it takes a snapshot at once.

## Result

A Go holder took over a block with a million events of 200 bytes behind it, and 125,000 parcels in a state coded as JSON, in 0.2 to 0.3 s. That is three takeovers on one server,
each of which replayed about 90,000 events, on a shared machine. The target was 3 s. It leaves out the wait for a dead holder's lease, and Java was not timed.
