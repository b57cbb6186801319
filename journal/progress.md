# Shards go to workers that make progress

Release 3835a9c left shards with three kinds of worker that stored nothing. [failing-handlers.md](failing-handlers.md) has the rule that this builds on.

## A handler that fails slowly

Holding a shard for 30 s cleared its strikes, so a handler that took 30 s to time out never had a second one. Now a grant that comes back unasked with nothing stored is a strike however long it took.
Two more things had to scale with the time that a failure takes:

- A member counted as failing for 30 s. With slower failures its peers would look healthy between two of theirs, and an outage of the source would put workers on probation. It now counts until after its next failure is due.
- A trial after probation holds up a share until it fails. So a member that failed slowly before goes back after one failure, not three, and its probation is at least eight times as long as the failure took.

Two workers and eight shards in the state machine, for an hour after the first probation:

| A failure takes | The failing worker's part of the shards' time | In 3835a9c |
| --- | --- | --- |
| 5 s | 0.6% | not measured; the shards moved |
| 30 s | 2.9% | half, since they never moved |
| 2 minutes | 10% | half, by the same rule |

The first move takes three failures. The service cannot tell a handler that waits for its source for ever from one whose shard is idle, so a handler has to return an error, and the examples now do.

## A stuck handler

Leaving a pool recalls nothing, so a stopping worker renewed the lease of a stuck handler for ever.

| Option | Why not |
| --- | --- |
| A leave recalls the member's shards | `Session.Leave` promises that they stay. A deploy would also add a change for every shard, and the shard would move after two leases, not one |
| `Work` returns without the handler | Callers close what their handlers use once it has returned |
| **The client releases the lease after one lease time** | Chosen. `Held` turns false first, and what was sent is flushed. Each client needs the rule |

## A worker with only datagrams

It renews, so it was dealt a dead worker's shards, which then waited 130 s in place of 11.

| Option | Why not |
| --- | --- |
| The client says that it has no connection | Released clients would not |
| End a session that leaves changes unapplied | Under load that costs leases, against promise 8 |
| **The door marks datagrams, and a session that only they have renewed for half a lease is dealt nothing** | Chosen |

Shards can still be dealt to it in that first half lease. Those whose grants it has not applied after a whole lease are revoked, which costs no lease that it ever held.
Those that fitted in a datagram's answer stay, like its own, for up to 2 minutes.

## Workers that "stopped without handing on"

Three of 35,448 simulated runs ended with that error from a worker on blocks, after the faults were over. Their stories were not kept, and the three seeds did not fail again.
The first guess was that settling a block's token, which always needs the history, was slow. So the three setups were run on release 3835a9c with 1.5 s of faults and leases of 1 s, printing the session when `Work` gave up.
One of 464 runs did, on an ordinary pool: the session was closing, nothing was pending, the client was connected, and its leave and close, sent 0.6 s after the leader had been removed and the links cut, were unanswered.
Why the door's commands were late was not found, and that seed then passed 150 times.

A closing session does not renew, so a close that takes a lease always looked like a cluster that is out of reach. Renewing meanwhile would keep the shards from other workers for as long as the close takes.
So the session still runs out, but `Work` waits a second lease for the answer while its door answers and has a leader. That the three original runs had this cause is inferred, not shown.
