# Four figures of driftlab that misled

None of these changes is a gain of the product. Figures from before them cannot be compared with later ones, so both sides of a
comparison need the mended lab. All figures here are single runs on a busy machine.

| Figure | What was wrong | Before | After |
| --- | --- | --- | --- |
| `acquire_all_s` | It ended when every shard had had a holder | 12.7 s, for a start of 17.8 s | 16.8 s, for a start of 17.1 s |
| Waits with `sync_delay` | The delay never reached a server's record, whose sync follows the log's | A median of 91 ms, with syncs of 20 ms and 30 ms between zones | 115 ms |
| `history_read_ms` | Twenty readers shared 1,000 reads a second, and each made one at a time | A median of 6,554 ms, with 30 ms between zones | 39 ms |
| `healthy_leases_lost` | A kill of a machine's earlier process counted for its later one too | 2.2 million in one run that lost none | None in the test that stands for that run |

**The start.** The first guess was that the clock began after the connecting. It does not: a record is created before the first dial.
The first workers to connect take every shard, and hand shards on as the others arrive. So the figure ended while most of the fleet
was still in its handshakes. It now also waits for each worker's first grant. A grant after the first fault of a machine is left out, since it may
be a spare worker's takeover. The start above had 8,000 workers, 400,000 shards, TLS and one gateway.

**The record.** The delay is an option in the control file, and not one of its switches, whose layout the programs of earlier releases share.
The record gets only the scenario's `sync_delay`. Giving it `slow_disk` too would have been shorter, but would have changed what every existing fault test does.
Release 0.6.0 ignores the option. To compare with it under `sync_delay`, apply the commit "fault: delay the syncs of a server's record" to it first.

**The reads.** Each read now has a goroutine of its own, and `count` decides only the number of connections. An overloaded cluster is therefore offered all its reads, where the lab used to hold them back.

**The lost leases.** A process whose last status was over 2 s older than the end of the run counted as dead, if any fault had ever ended a process of its machine. No fault
explained that death, so its leases counted as lost. The same question excused too much in two other places: an unknown outcome, and a damaged record,
of a process that began after the kill. All three now ask about the process itself. A lease that its worker is told it has lost, or that another worker is granted, still counts.

## A second reading

The record's delay is right on one host and on several, which share the code that sets it. A real loss still counts, and a new test shows that for a lease which another worker is granted after a silence that no fault explains.
Two figures could still be too good.

| Figure | What was left | Now |
| --- | --- | --- |
| `acquire_all_s` | One host waits for an even fleet before the warm-up, but several begin at an agreed time. A worker whose first grant came after the first fault, or never, was then left out. A made-up start of 8 s read 0.1 s, and `cold-start` could have met its bound so | Every worker counts, and one that never gets a shard counts until the run's end. The old rule stays for spare workers and missing records, where a first grant may be a takeover |
| `history_read_ms` | A read that was still under way at the run's end was not counted, so an overload hid its slowest reads | It counts with the time that it had reached. The run does not wait for it, so that is a lower bound |

The start's figure is now stricter than "until every shard was held", and never smaller. These were only read, and are left:

- With more workers than shards, a spare worker's first grant from rebalancing lengthens the start.
- On several hosts, a power cut is dated by the host's last entry in its journal. A process that began after that entry does not count as ended by the cut, so its damaged record stops the check with an error.
