# On separate machines

Separate 8-core VMs (6 cores for workers) whose traffic goes through tunnels, with processors that vary by up to a factor of 2.
[The figures](../docs/performance-machines.md) are in the docs. No run broke a promise. These are the faults that one machine had hidden;
those about replication are in [leader-bytes](leader-bytes.md).

## An overloaded gateway lost healthy leases

With 40,000 workers and 1.5 million events/s offered to one gateway, 723,400 shards were taken from healthy workers, and 850 with two gateways.
The losses came 11.4 s after the traffic began, while appends were still being confirmed.

A door had one entry of at most 1,024 renewals unanswered, and it queued behind up to 64 MiB of appends on the same link. A round trip of a second
thus renewed 1,024 sessions, where 13,000 were due. On loopback the link never backs up.

Now a full entry of renewals goes at once, and a door keeps at most 8 MiB of appends on the link. Eight overloaded runs then lost none. The first form
of the fix sent opens early too, and failed the test that a flood of them delays only itself.

## The leader never recovered from a stall

When commits stall under a live leader, clients move to other doors after 4 s and send their appends again, while the old doors still hold the first
copies. Each repeat was then compared with the stored bytes, which by then were in sealed runs. That made answers late, and clients sent late appends again.

To repeat it: 40,000 connections, 500,000 events/s, and `slow_disk` on the followers with a delay of 8 s, for 1 s.

| | After the 10 s stall | Unconfirmed at the end |
| --- | --- | --- |
| Every repeat compared | about 45,000/s, with 72% of the leader's CPU in `compareRepeats` | 12.6 million |
| Only those from HTTP and gRPC | up to 1.4 million/s | 0 |

The Go client binds a batch to its numbers for good, so its repeats cannot differ. Comparing only when the leader has time would have let a real conflict
pass. What remains: a bundle with one HTTP append has all its repeats compared, so a fleet that is mostly HTTP could still meet this.

## The checker raced a backlog

When an overloaded run ended, doors still held appends. The read-back waited for 200 ms of quiet, a stalled connection gave it that, and it reported
streams that grew as violations. It now reads again if the count of events moved while it read. It can also read each server on its own host.

## Issue 4's run, three times

| Seed | Code | Gateways | Longest gap | Longest takeover | Unconfirmed |
| --- | --- | --- | --- | --- | --- |
| 1 | before the fixes above | 12 | 181 ms | 13.0 s | 0 |
| 2 | with the first | 12 | 8,351 ms | 35.9 s | 635,201 |
| 2 | with both, and four connections | 10 | 69 ms | 20.7 s | 0 |

The last missed the bound of 15 s for a takeover. No event waited longer than 13.9 s. So the likely cause, not confirmed, is that a few sessions of the host
that was cut off ended well after the partition, from whose start the figure counts. Ten gateways were too few: the p99 was 430 ms before any fault.

## The audit, with real power loss

Five servers with TLS, and the clients on a sixth machine. Two servers lost power, and later all five, twice, with partitions between. All 23 checks passed:
over 1.55 million events before the change to repeats, and over 0.99 million at `9e9fbc5`.

## Open

- A server that was down for 8 s at full load needs about 10 s to catch up. Another failure within that time can stall appends until it has.
- The leader warns of workers' clocks at rates of 0.65 to 1.25 when renewals are delayed by load. The true error was 0.1%.
