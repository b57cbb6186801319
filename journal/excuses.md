# Excusing silence while healthy workers are held up

## The problem

Promise 8 says that load alone costs no lease. But a renewal that waits in a socket, in a run queue or behind handshakes looks just like a death, and the service ended such sessions on time.
In the simulation, 20,000 workers that all had to dial lost 7,856 leases. [Real runs](accepting-last.md#with-real-processes) had lost up to 1,647 of 9,900.

No design can both keep those leases and move a dead worker's shards within 13 s. We keep the lease, for at most 30 s.

## The options

| Option | Verdict |
| --- | --- |
| Service time stands still while renewals are late | Not built. [Lost time adds up](bugs/load-slows-service-time-and-takeovers.md), and a budget like that of the grace period would be spent after 30 s of one long overload. `ADDS_UP` in the model shows the first |
| Each door reports how far it has forwarded what reached it, and deadlines go by the lowest report | A review proposed this. Not built: it needs the age of six queues, three of them in the kernel, and sees neither late answers nor a full link or machine of the workers |
| Wait while any door says that it is overloaded | Not built. Doors say so at three times their capacity for appends, where renewals are prompt and takeovers keep their 13 s |
| **Wait while many sessions are renewed only just in time** | Chosen. It is a rule of apply alone, and does not care what holds them up |
| **Also wait while a closed door keeps connections waiting** | Chosen. A lone worker behind thousands of newcomers has nobody to speak for it |

## The rule

A *straggler* is a renewal that comes after two thirds of its lease, and has skipped a number. The skip shows that the worker tried, so one that was paused, has a slow clock or renews seldom is none.
Each straggler excuses silence for a tenth of its lease. One session can earn that only once in two thirds of a lease, so it takes seven to keep an excuse going.
In a fleet of over 1,000 each counts for less, so that it takes 0.7% of them. Fleets under 100 have no stragglers, as they have no grace.

An independent test then had nine sessions of one tenant delay every takeover by 30 s, for as long as it liked and with no sign. So a straggler now speaks for its own key's sessions, and for the others
only if the straggler before it had another key. A fleet with one key and one with a key for each worker are both covered.

A door that has spent half of the last second resting between connections says so in its probes, and the leader's ticks repeat it. The excuse is thus in the very entry that could end a session.

An excuse lasts for at most 3 s. A session whose deadline passes meanwhile is looked at again when the excuse ends, until it is 30 s overdue. Recalls wait too, within their bound of six lease times.
Deadlines do not move, so holders are told what they always were, and a revoked shard is freed as before. A deaf worker's renewals still do not count, but its session is excused like any other.

`models/excuse.pml` checks that a holder stops first, that a session outlives an excuse, and both bounds on a takeover. It finds the fault in each of four wrong designs.

## What each part gained

These are sessions that expired in the simulation, for each seed.

| Storm | Before | Stragglers | And those past their deadline count in full | And the door's word |
| --- | --- | --- | --- | --- |
| `last-udp-dies`, 20,000 workers | 7,856, 7,824 | 0 | 0, 0 | 0 |
| `no-udp`, 24,000 workers on one core | 848, 48, 624, 896 | 32, 32, 112 (in longer runs) | 32, 0, 0, 224 | 0 in six |
| `newcomers`, 20,000 workers, 30% without UDP, and a gateway dies | Not run | 16, 32, 16, 0 | Not run | 0 in six |

With real processes, `bench/crowd` ran with all nodes on one core and the fleet on two, leases of 2 s, 14,000 workers that came in a burst, and a gateway's death. All three cores were full.
It lost 418, 547 and 1,598 leases before, and none in two runs after. Each run had 6,000 to 13,500 suspensions.

## Wrong guesses

- **That the two storms at the nodes' limit lose leases.** With UDP they lose none, and did not before: 48,000 workers on one core were all suspended for a minute, and no session expired.
  Their tests miss on suspensions and on the rate, which no rule about expiry can help.
- **That the last of a crowd are covered by the rest.** They come in bursts, and one gap of 150 ms in the excuse ended every session that was waiting.

## What it costs, and what is left

- While thousands of newcomers wait at closed doors, a dead worker's shards moved after 43 s, in place of 16. A door cannot tell a newcomer from a worker that returns.
- About a dozen sessions that are nearly lost again and again delay their key's takeovers by up to 30 s, and everybody's if they have two keys. That may be a very bad link, or a client that does it on purpose.
- Stragglers are evidence and not proof. A few workers that alone are held up, at doors that are open, still lose their leases.
- With 30,000 workers in `last-udp-dies` the handshakes took over 40 s, and 432 sessions reached the bound.
- A session has one more number in memory and in a snapshot. A tick grows only while there are obstacles.

## At full size

The question: on an idle machine of 32 cores, does `thousand-nodes` lose no healthy lease in ten runs, and do takeovers keep their bounds when the cluster is calm?

[It lost none](measurements/release-8.md#thousand-nodes), and the calm takeovers took 11.3 s. No worker was even suspended, so those runs do not show that an excuse saved a lease.
The longest takeover was over 13 s in two of those runs, and in several of `zone-returns`. We did not record whether an excuse was in force then.
