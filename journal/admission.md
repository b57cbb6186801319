# When renewals alone are too many, and a leader that is only busy

## Problem

[The door's pauses](the-door-sets-the-pace.md) slow appends, but nothing can pause a renewal. In the simulation, one core of nodes collapsed at 36,000 to 40,000 workers with no fault.
Separately, an overloaded leader is always later than its peers, so it handed over for being slow, which gained nothing and cost every worker a wait.

All figures but those of the last section are from [the simulation](storm-simulation.md) at a scale of 8, with all nodes on one core.

## Who decides that the cluster is full

| Option | Verdict |
| --- | --- |
| A fixed limit of sessions | It would be wrong on every machine but one |
| Each node estimates the share of its cores that renewals take | It cannot see its neighbours. With seven nodes on a core, each finds a tenth |
| The leader, by how long renewals wait | It does not see a full door. And pauses keep that wait short until appends have stopped altogether |
| The door, whenever it gives pauses | A worker that replaces a dead one would wait through any overload of appends, and through a slow disk |
| **The door, when it has a queue, renewals are most of its work, and they are enough to matter to its cores** | Chosen. It needs no message and no rule of apply, and refuses before the log |

Only the last was built. A full door does two things. It asks for renewals after half of the hold, which is a quarter fewer, and it has new sessions wait.
The first ends after 10 calm seconds and the second after 20, so that a door fills up at the usual rate and keeps the slower one in reserve. It cannot ask for fewer still, since a session is overdue after half a lease.

| Through a gateway's death, with 5,333 events/s offered | Confirmed a second | Suspensions |
| --- | --- | --- |
| 32,000 workers, before, two seeds | 5,133 and 2,287 | 8 and 36,960 |
| With admission, on the same client, three seeds | 5,301, 5,264 and 3,579 | 0, 56 and 7,088 |
| With the client's later changes too, five seeds | 5,161 to 5,330 | 0, and 8 in one |

So by itself it gains little at that size. The first two rows overlap.

## A busy leader

A slow leader and an overloaded one look alike to their peers. What differs is the work: an overload goes with more of it done than before, and a fault does not.
So a door tells the servers when it has a queue and passes on a tenth more than it did without one. A leader does not hand over for slowness meanwhile.
At three times capacity, one of two runs of 60 s had an election before, and none of four runs of 100 s afterward. Through a gateway's death at 24,000 to 32,000 workers, 3 of 4 runs had one before, and 1 of 12 afterward.

We first excused the leader whenever renewals filled a door. A leader with a slow network would then have stayed for good under a large idle fleet, so that went.

## What is not solved: the newcomers' own cost

A worker is told to wait only after three bulletins and a handshake, which cost the doors about 2 ms. When 16,000 arrive beside 16,000 that work, those that work are suspended for seconds at a time, though they lose no lease.
We had expected the handshakes' fixed share to prevent that. But accepting is outside it, and seven doors on one core each take their quarter. These were tried over 120 s in which the fleet grows to 64,000.

| A door rests after it accepts | Suspensions | Against it |
| --- | --- | --- |
| Never | 198,000 to 246,000 | |
| 6 ms for each core, while it has a queue | 79,000 | |
| 20 ms, likewise | 1,500 | Workers without UDP could not change their door in time during any overload |
| 15 ms, only after a bulletin and only while new workers wait | 72,000 to 81,000 | |
| 40 ms, likewise | 25,000 to 30,000 | Connections still stand in one queue in the kernel |
| Ever less, for as long as it has no queue | It collapsed, on an earlier client | At this rate of appends a queue shows only after a second. A cold start took 1 s longer |

None is in the product.

We had meant to say in the bulletin that new workers wait. On paper that fails twice. A client does not know when it dials whether it is a worker, so readers and operators would wait too. And one bulletin costs a door
0.3 ms, so 32,000 newcomers in 5 s would still take two cores. Only a door that does not accept protects the others. We let every simulated door know at once when any gateway had a queue, and rest 20 or 50 ms after each accept:
3 and 4 of 6 runs then had no suspension. But operators, health checks and workers that change their door would stand in the same queue, so that is [a patch](patches/rest-after-accept.diff) and not the product.

## With real processes

These are single runs with TLS, with all nodes on one core of a busy machine, and workers that join at an even rate.

| Run | Outcome |
| --- | --- |
| 12,000 workers with leases of 4 s, one gateway | The core carried them all, and no door closed |
| 9,000 with leases of 5 s, one gateway, and three busy loops on the core | The gateway closed at about 4,000, with the right answer. For 24 s nobody was suspended and all events were confirmed. It then admitted more, workers went over to the servers' doors, and there were 3,829 suspensions and 35 lost leases |
| 30,000 with leases of 4 s, two gateways | They closed at about 8,400, with the same calm for 24 s. After they had opened again, 7,499 leases were lost. The fleet's own two cores were full by then, so this run proves less |

So a real door closes when it should, but **admission does not yet keep the admitted safe.** We infer two causes. Newcomers' handshakes keep their quarter of a door that is closed. And each door decides alone, so a server's door, which has
few renewals, admits those that a gateway has refused. [A later entry](accepting-last.md) deals with both.
