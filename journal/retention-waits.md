# Retention that waits for readers

## Problem

An age limit deleted what nobody had read, and only the stopped reader was told. In a trial, a group lost 100 events while the status and `group describe` showed nothing.

## Who decides

| Option | Verdict |
| --- | --- |
| Apply cuts each trim down to the readers | Exact for a block. But a group's position is a log index, and apply does not know the index of an event. Every append would also wait while it parsed thousands of cursors |
| **The leader works it out, and a seek changes the rules' version** | Chosen. Apply already refuses trims that name an older version, so this adds no second check. `models/sweep.pml` rejects a seek that leaves the version alone |

Only the chosen options on this page were built. The other rules of apply are that old rules become strict at version 7, and that a group which a rule names must exist.
To let such a group be deleted would have left a choice between deleting at once and waiting for ever, so that is refused.

## How a sweep waits

A sweep looks only at the events that have come of age since the last one. So merely to drop a trim would lose it for good in a quiet stream.

| Reader | Chosen | Why not the other's way |
| --- | --- | --- |
| A group | The rule's sweep goes by a clock that stops just before the group's oldest position | To keep its trims would take memory for 2 million streams, and a group that is always a little too far behind would never reach the latest |
| A pool | The trims of an inbox are kept in the leader's memory, and committed as far as the cursors have come | A cursor has no time, and one stuck block would hold up all partitions |

That time had only served to show a lag, and [was not a true lower bound](bugs/position-is-ahead-of-its-time-with-several-sets.md). One stuck share holds up all of its rule's streams. The storage nodes and their messages did not change.

## Workers' snapshots

The first design followed the cursors alone. But a worker's state needs the events since its snapshot, which lies up to 10 minutes before the cursor. So an outage longer than the limit, which is the very case that this is for, would have stopped every such block.

| Option | Verdict |
| --- | --- |
| The rule names the snapshots | Whoever forgets that learns of it only after a long outage |
| The block's cursor names its snapshot | It changes a form that four clients parse, and needs a write after each snapshot |
| **Find the snapshots by their cursors, which already name the inbox** | Chosen. It looks at every shard, but only when the pools allow a trim, and for at most a fiftieth of the time. The clients now take a snapshot before the first event, so that there is one to find |

We had overlooked that [any writer can choose such a cursor](bugs/any-writer-can-hold-retention-back-with-a-cursor.md).

A Parquet export had [the same fault](bugs/export-that-cannot-write-looks-current.md), since it saved its group's position while the file was still open.

## Whom a trim has passed

For a block, that is a subtraction. For a group, the state lacks the log index of a trimmed event, and to add it to every trim would have changed the messages to the storage nodes.
So the leader reads the next event of each share that stands still and lies before the last trim. It therefore misses a gap that lies beyond a share's next event, until the share gets there.
`trim` reads the last event that it would delete, and compares its index with the share's position. An earlier idea compared the event's time with the lag, which is wrong by however long the cluster has been down.

## What it does not cover

A recovery can take a cursor back to before events whose space a storage node has freed. The reader then stops, as under any rule. [A later design](what-readers-need.md) has replaced the scan and the guards.
