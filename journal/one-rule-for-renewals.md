# One schedule for renewals, and what an idle crowd may ask

## The problem

[The allowance](one-allowance.md) paid for late renewals as it does for probes. So whatever had emptied it also cut a session's tries, just when the session needed them.

- A worker with only datagrams got two or three tries to get over a revocation, which takes three round trips. A story of `nodesim` failed in one run of 100.
- In `thousand-nodes`, starved doors dropped datagrams. A worker made three tries before its session ended, all by datagram, though its connection was up.
- An idle worker in a crowd spent 2 s on its path, and then gave its connection all of that one's usual time. Two double faults suspended it.

## The rule

Each try goes to the client's **own door,** and a late one also goes **past it.** The time to the next follows from the lease, in `retryAfter`, and never from the allowance.

| The client | Time between tries, with a lease of 10 s |
| --- | --- |
| Has a connection | 1 s, and twice the delay of answers |
| Is in a crowd | 2 s and twice the delay, and 1 s in the last third of its hold. If it has little to spare, the two routes take turns |
| Has only datagrams, or is behind its own traffic | A sixteenth of what the service has left for it, down to 0.33 s |

From the third try on, the own door is reached by the connection, which loses nothing. While a pass is outdated, each try also asks for a new one, and the new pass is used at once.
A door is stuck 4 s after the first try, whichever way that took. A session that is expiring at a door with no leader dials a server next, and its jitter is bounded by its lease.
When a confirmation counts is unchanged: `validity.go` counts from the sending of each try, so promise 5 does not depend on any of this.

**This is less than we had set out to do.** The rule has two routes, but five means of transport remain beneath them.

| We thought of dropping | Why it stays |
| --- | --- |
| Renewals on the path | They share packets with appends, and tell a door where the notices of a worker with no connection go. Without them, 30,000 workers [collapsed](one-allowance.md#what-each-part-gains) |
| Copies | A door opens no path while its leader is late. Without late copies, 6 of 12 seeds had suspensions where 2 had |
| The side connection | It is the only way past a backlog without UDP |
| The door's relay | The other clients need it |
| The connection as the first choice outside a crowd | Not tried again. A datagram that is held up makes a takeover later, and a small fleet gains nothing |

| Named constants | Before | After |
| --- | --- | --- |
| Package `chooser` | 35 | 35 |
| `renewal.go` and `copy.go` | 10 | 12, of which two were bare numbers before |

Gone are the allowance's say in the schedule, a second timer for side renewals, and the doubling of the trickle. New are the idle client's later probe, the rest of an idle connection's probes, and the third try's connection.

## 32,000 workers on one core

These are runs of [the simulation](storm-simulation.md) through a gateway's death, at a scale of 8. A run passes with no suspension, loss or election. 34,000 workers are just beyond the core, and so show small differences.

**The collapse began before the fault.** A worker with an event in 6 s probed after 40 ms like a busy one, and half of all answers took longer. One late answer cost up to five packets, which is nothing beside a busy client's work and ten
seconds of an idle one's. So in a crowd the first probe now waits for as long as the client's usual gap exceeds a second, up to 600 ms. **That costs such a worker as much at a silent door, or for a lost datagram.** A dead door's host still refuses at once.

| Change | Workers | Runs that pass |
| --- | --- | --- |
| Before | 32,000 | 9 of 12 |
| The new schedule alone, with both routes at each late try | 32,000 | 9 of 12, and deeper collapses |
| No door ever doubts its leader | 32,000 | 9 of 12 |
| Every idle client's first probe after 150 ms, with the routes in turn | 32,000 | 12 of 12 |
| The same | 34,000 | 5 of 9 |
| A door that is full tells its clients to be patient | 34,000 | 0 to 2 of 9. Its word comes with the next confirmation, after the collapse |
| All of the product's changes but the later probe | 34,000 | 0 of 12 |
| All but the routes in turn, and with a crowd hurried like a lone worker | 34,000 | 7 of 12, with 17 times the suspensions |
| All but the 4 s between probes of a connection on which nothing waits | 34,000 | 9 of 15, against 11 |
| **All** | 32,000 | 21 of 21, and after the third try's change 14 of 15, with one handover and no suspension |
| **All** | 34,000 | 9 of 12 |

The three rows that begin with "All but" or "All of" had an earlier form of the later probe, which began at half of the usual gap. The usual gap is an average with a weight of a quarter. With an eighth, a worker that had just turned busy still counted as idle, and waited 0.89 s at a silent gateway. With a half, one run of 21 collapsed.

We then took rules out one at a time, at 34,000. Without the doubling of the trickle 9 of 12 passed as before, so it went. Without the longer patience of a client that has little to spare 6 passed, and without the
drain of slow answers 8, with four times the suspensions. Four more were each needed by a test.

## Elections and takeovers at three times capacity

- **Most elections blamed the disk.** A leader with a seventh of a core took over 300 ms to hear of a finished write. It now allows three times that while its own ticks come late. The doors' word that they are overloaded
  came too late for one run in 30. With the ticks, 75 short runs had no election.
- **A takeover waited for two commits,** the tick's and then a step of dealing, of 0.3 to 0.7 s each. While appends make commits slow, a step now follows each tick. Of 30 runs, the longest takeover went from 13.8 s to 12.5. On a later commit one of the 30 took 13.2 s, so the target is still missed now and then. A rule by the
  bytes in the log did nothing, since the simulation does not scale those.
- A sixteenth of the cores for handshakes, at every door that gives pauses, gained nothing.

## Without UDP

When a second gateway failed 2 s after the first, most clients had no standby, and an append waited 2.9 s.

| Standbys are dialled over | The longest wait |
| --- | --- |
| A third of the spread, after 1 s | 2.9 s |
| A tenth, after 1 s | 2.9 and 3.1 s |
| A twentieth, after 1 s, with urgent dials as quick | 1.7 and 1.8 s |
| **A twentieth, and at once if a door has failed** | 0.91 to 1.09 s in six runs |

Part of that gain is that the fleet's first standbys are made before the run's first fault. A client makes none while its first session opens, so a starting fleet does not pay for the haste.

## Still missed

- **Goodput** is 107,000 to 132,000 events a second from 2 to 5 s after a jump from nothing to a capacity of 250,000, while doors work off small packets and 800 handshakes. Later steps give 209,000 to 269,000, and single seconds waver by a fifth.
- **40,000 workers start in 12.3 to 12.7 s** on eight cores. Two bulletins, a handshake and a session cost the nodes about 1.9 ms, which alone is 9.5 s of those cores, so only a cheaper start can meet 10 s.
- **A fleet that doubles** still suspends those that were there. [Admission](admission.md#what-is-not-solved-the-newcomers-own-cost) says why.
