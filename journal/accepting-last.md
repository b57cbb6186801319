# Protecting the workers that were admitted

## The problem

[Admission](admission.md) closed a full door, and the workers behind it still lost their leases. `bench/crowd` shows it with real processes: all nodes on one core, TLS, leases of 4 s, and
24,000 workers that come at 300 a second. The gateways closed at about 7,500 workers, 10,863 were admitted, and 6,015 lost their leases.

## Where the core's time went

This is a `perf` profile of that core as the first leases were lost.

| Work | Share of the core |
| --- | --- |
| New connections: handshakes, bulletins and greetings | 22% |
| Accepting them | 4% |
| Opening paths | 6% |
| Reading and writing established TLS connections | About 17% |
| Datagrams in and out | 11% |
| Apply, in three servers | 7% |

The kernel dropped no datagram. So renewals waited, in the run queues and the sockets, while a third of the core went to workers that were new or were changing doors. We found three causes.

1. **Each door decided alone.** A server's door has few renewals, so it admitted those that the gateways had refused.
2. **A door accepted as fast as it could.** Each connection is a goroutine, and the one that reads renewals queued behind thousands. In the simulation 16,000 newcomers made 4,000 to 10,000 dials a second, and hardly any got in.
3. **A waiting worker kept moving.** It had passed a crowded door, and dialled that again when the ejection ended. That was 500 dials a second.

## The design

- **One full door closes all.** A link's probe says that renewals fill the door, and the leader's answer says whether any door says so. A door repeats only its own finding, or they would keep each other closed.
  At first a door also said so when 100 renewals a second were 1 s late, so one gateway with a slow link closed an idle cluster. And any server kept the word for some beats, which a frozen clock made for good.
  A slow gateway can still close all doors, if it has 1,500 renewals a second for each thread and few appends.
- **A door accepts last.** While new workers must wait, it yields after each connection. If that takes over 2 ms, it rests for four times the excess, divided by its cores.
  The others wait in the kernel. One that has hung up there is closed unread.
- **A worker stays at a door that works until its first session is open.**

The smaller share of handshakes for a server that lags is gone. No run had shown a gain from it.

## What was tried

The first change alone took the lost leases from 6,015 to 2, in single real runs with 24,000 and 20,000 workers. The third was not measured apart. For the second we used the simulation, in which the fleet doubles within 5 s, and the first was in place.

| After each accept | Suspensions beside 16,000 workers | Beside 28,000 or 32,000 | Against it |
| --- | --- | --- | --- |
| Nothing | 37,696 | 39,216 | |
| The yield counts against a quarter of the cores, like a handshake | 0 | 0 | An idle door would be limited too |
| Rest for the excess over 2 ms | 0 | 0, with a p99 of 2.2 s | |
| Rest for four times the excess | 0 | 0, with a p99 of 0.6 s | Workers without UDP waited 1.7 s for another door, in place of 0.9 |
| The same, and the timer's lateness counts too | 0 | 0, with a p99 of 1.1 s | No gain |
| Always yield, and rest only after a bulletin | 0 | 0 | They waited 1.5 to 1.7 s |
| Yield and rest only after a bulletin, or while workers must wait | 0 | 0 | **It cost a lease.** See below |
| **Yield and rest only while workers must wait** | Not run | 0 in two seeds, and 6,640 to 10,776 in three | The doors close a second or two after the flood begins |

[Resting after bulletins](patches/rest-after-bulletins.diff) was in the product for half an hour. A second tester then flooded one core with appends and 1,000 new clients, and reset the connections of a worker without UDP. It waited behind
the newcomers for up to 14 s, and lost its lease in two runs of three, against none before. We had seen that it shares their queue, and had not tested it. That hazard remains while the doors are closed.
A door must tell a returning worker from a newcomer before it can rest safely.

[Fixed rests](admission.md#what-is-not-solved-the-newcomers-own-cost) had failed before. We infer that the servers' doors, which take the bulletins, never rested then, since they never closed.

We thought of three more, and built none. A bulletin could tell a client to come back later, but the first wave alone takes two cores. A hello could mark a first connection, but four clients would have to.
Service time could stand still while renewals come late, but an overload that outlasts the grace would end the leases all the same.

### A busy door does not wait until it is closed

The second or two before the doors closed was enough to start an overload that fed itself. So a door now also accepts last while it has 1,500 renewals a second for each core, and those are most of its work.
A worker that waits behind newcomers there [keeps its lease](excuses.md). Of 16 seeds with 32,000 newcomers, six had lost a fifth to a half of the admitted workers' rate, and none does now. Nine had suspensions, and three do.
The servers' doors, which take the bulletins, still rest only once all are closed. A gateway's death costs what it did.

### Quieter clients did not help enough

With 48,000 workers on one core, probes and openings grow to twice the useful packets. [A patch](patches/quiet-when-full.diff) has a client hold back once a door has asked for fewer renewals.

| A client that was told so | Events a second, of 8,000 | Suspensions in 30 to 60 s |
| --- | --- | --- |
| As it is | 1,057 | 76,392 |
| Probes or searches once in a lease | 2,498 | 94,336 |
| Repeats a renewal only after 4.5 s | 2,652 | 126,336 |
| Both | 5,861 | 329,104 |
| Probes once in two leases, and repeats a renewal after one | 6,982 | 50,144 |

That fleet is a quarter more than the core carries, so no rule ends the suspensions. The last row also took 17 s to leave a dead gateway with 40,000 workers, and suspended thousands in a seed that otherwise had none. We kept none of them.

## With real processes

These are runs of `bench/crowd` for 62 s on a quiet machine, in turn, with all nodes on one core and 24,000 workers. The cells have the three runs. The first run before had steal, and never filled the core with workers.
**They are not of the final rule:** a door rested after a bulletin, and not for being closed. The final rule had one run of each kind. They admitted 5,344, 6,028 and 6,373 workers, had 84, 88 and 0 suspensions, and lost no lease. None came near the limit.

| The workers come | | Admitted | Suspensions | Lost leases | Events/s at the end |
| --- | --- | --- | --- | --- | --- |
| At 450 a second | Before | 5,163, 8,126, 8,130 | 204, 16,218, 11,996 | 0, 3,300, 2,925 | 770, 839, 861 |
| | After | 5,775, 8,197, 5,506 | 137, 0, 104 | 0, 0, 0 | 950, 1,363, 887 |
| 17,750 within 5 s | Before | 4,582, 6,641, 6,870 | 340, 22,046, 13,990 | 0, 699, 8 | 716, 806, 947 |
| | After | 5,828, 9,907, 6,475 | 0, 11,700, 8,077 | 0, **1,647**, 0 | 968, 120, 984 |
| At 450 a second, and a gateway dies | Before | 4,960, 8,401, 8,518 | 251, 20,462, 15,161 | 0, 1,860, 1,241 | 740, 1,006, 1,152 |
| | After | 6,810, 9,362, 8,652 | 0, 10,338, 0 | 0, **235**, 0 | 1,121, 1,452, 1,443 |

So six runs of nine lost leases before, and two after. `cold-start` held all shards after 15.6, 11.7 and 11.1 s before, and 10.7, 9.9 and 10.0 after.

## What is left, and what it costs

- **A door closes only once it has a queue.** Both runs that lost leases had admitted over 9,300 workers, which is about all that the core renews. Late tries then cost more than the reserve of a quarter.
  A door cannot find half of its capacity, since the servers' rounds fill a shared core at any load: they took 58% of it with 1,300 workers, and with 8,000.
- **Resting after bulletins slowed a start on full cores.** In the simulation 4,000 workers took 21.6 s on one core, in place of 12.8.
- **Newcomers are in each other's way.** One that gets too few bulletins gives up after 20 s, and its program starts again. So each dials about once in 3 s for as long as it waits, and a simulated core
  at half of its capacity admitted only 30 of them a second while it rested after bulletins. Operators and health checks stand in the same queue. Before, it admitted next to none.
