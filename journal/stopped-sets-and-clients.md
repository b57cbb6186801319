# A stopped set and a client's other shards

Doors turned a stopped set's appends back at once, so the service went on with other sets. A client did not: all its unanswered
appends shared one window, and those that could not be stored filled it. In Python and TypeScript it was worse, since any refusal
also closed the session's one stream and paused every shard, for up to half a second.

## Options

| Option | Verdict |
| --- | --- |
| A window for each set | The client would need the placement, and every change of it. Three clients would have to follow a private format |
| A small window for each lease | A lone shard needs the whole window for its speed, and a million small ones are no bound |
| Fail the stopped set's appends | A number is bound to its batch for good, so that would cost the lease |
| Count a refused lease's appends apart | Chosen. The refusal says all that the client needs. Over gRPC it gained the field `set_stopped` |

Counting them apart is not a bound by itself. The client learns of a lease only when it is refused, so each of the set's leases could fill
the window once: 26 leases would hold 26 windows. So parked appends get one window of their own. Once that is full, a lease may have
more than one append pending only if it has had an answer since the last set stopped. A healthy lease pays one round trip, once.
The allowance also lets one loop that feeds many leases ride out a short stop, as it could before.

## Details that mattered

- Go's pending items share chunks of 32 KiB, so one parked item would keep a chunk in use. Parking copies them out.
- A parked lease tries only its first batch, twice a second, on a timer of its own. On the shared timer, a busy door's 8 ms pause became 500 ms.
- A sender that is held back waits for its own lease. On the session's signal, every answer to another shard would wake it.
- The Go lease did not grow: the two new fields fit in its padding. An append and its answer gain a few comparisons, which we did not time.

## A full set

A set at its bound of unsealed windows answered `Busy`, so clients slowed their appends to every set: from 2.9 million a second to 83,000
[in one run](sets-on-separate-machines.md#five-million-with-faults). Apply now answers as for a stopped set, and all three clients park only those leases.
Listing the set as stopped in the topology would also spare it the refused bundles, but doors would hear of it late at both ends, and status would
report a passing backlog as an outage. A cluster's only set still answers `Busy`: no other set could gain, and a smaller window suits it better than pauses of half a second.
A test of the state machine checks the answers. We have not filled a set on real processes since.

## What is left

Until the leader finds that a set has stopped, its appends look slow rather than refused, so each client now has
[a window for each set](bugs/slow-set-delays-the-answers-for-other-sets.md) after all. A program that
calls `Send` for all its leases from one loop waits at a held-back lease, and so does one that takes `ErrWindowFull` to be about the whole client.
