# The door sets the pace

## The problem

A Go client began with the whole credit and a flight of 64 KiB. So 4,000 of them could put five seconds of work into the doors' sockets before the first answer, and
[the simulation](storm-simulation.md) confirmed 35,000 events/s when three times its capacity of about 230,000 was offered. After the first answer, six rules in each client guessed how fast
to go, each from a few samples a second. [Pacing](pacing-clients.md) took 15 s to end after a backlog had. Java was about to need all of them, and Python and TypeScript had none.

## The design

Package `pace` has both ends. Every answer carries a credit and a pause.

| Part | Rule |
| --- | --- |
| Credit | A first credit, which is 64 KiB, or 1 MiB shared among a crowd, and what the sender has had answered in the last 1.5 s. A queue behind the door shortens that time, so that the queue settles at 200 ms. A hot shard bears 600 |
| Pause, for the way to the door | Each append reports, in six bits of its tag, how long its client's last one spent between the two. The door takes the lower quartile of each 50 ms, and adds up whatever exceeds the shortest by 20 ms |
| Pause, for what lies behind | Three times what the standing queue has over 200 ms |
| A refusal | Its pause is twice as long as the refusals have lasted, up to 500 ms |
| The client | It keeps to both. Its one rule of its own is to let small appends gather while an answer is overdue |
| Any other client | The door holds its answer back for the pause |

Only a door with 256 clients gives pauses, and a sender that has earned 256 KiB gets none.

**Why the clients report, and the door does not time its sockets.** The overload that first called for pacing was in a VM's network, where no door can see it. A report covers that, the door's sockets and
a starved worker's host, and costs no byte. It is one pause old, which [an earlier entry](draining-a-backlog.md) feared. But the door has thousands of them, and that weighs more.

## The controllers

The model is that of the earlier entry: 200 clients behind one queue. The cells are the p99 in ms over four seeds.

| Pause | Jitter alone | 2 s after an overload | A door reads a third | A network drops half | Two thirds |
| --- | --- | --- | --- | --- | --- |
| The client's own, as that entry gives it | 50 | 176 | 470 | 318 to 350 | 2,370 to 3,484 |
| None | 48 to 50 | 48 | 596 to 672 | 3,000 to 4,320 | 5,246 to 6,040 |
| Four times the queue | 48 to 50 | 48 to 50 | 486 to 510 | 364 to 504 | 3,120 to 5,670 |
| Ten times the queue | 48 to 50 | 46 to 50 | 868 to 892 | 714 to 2,170 | 716 to 2,748 |
| The sum of twice the queue, narrowing by eighths | 48 to 50 | 48 to 50 | 490 to 504 | 680 to 706 | 1,466 to 2,558 |
| The sum of half the queue, by 32nds | 48 to 50 | 48 to 52 | 304 to 310 | 178 to 188 | 308 to 3,616 |
| **The sum of the queue, by 24ths** | **48 to 50** | **48 to 72** | **382 to 392** | **340 to 364** | **308 to 678** |

A queue that drops cannot grow, so no multiple of it is right for every overload. [The proportional one](patches/proportional-pause.diff) applies to "pace: let a hot shard give way last, and record the sender's cases".
We had expected quick narrowing to matter most. It made the pause swing, and each swing filled the queue again. Behind the door we kept a proportional pause, since a slow disk would wind a sum up to no purpose.

## What each part gains

These are runs of the simulation with 4,000 workers and all nodes on one core, at a scale of 16, with four seeds. The client's probes and dials were stubbed out, since they were being rebuilt and
hid all else: with them, three times capacity gave 74,000 events/s, against 35,000 before. Each row compares two runs of the design as it then stood.

| Part | Measure | Without | With |
| --- | --- | --- | --- |
| Gathering behind an overdue answer | Events/s in a surge, in thousands | 84 to 100 | 137 to 152 |
| Taking the distance for that from renewals | The same, 2 to 5 s after a jump to capacity | 121 to 144 | 162 to 191 |
| The pause for the way to the door | Median wait at 100,000 events/s, ms | 856 to 1,028 | 324 to 389 |
| The pause for what lies behind | Events/s at four times capacity, over 30 s | 163 to 177 | 216 to 224 |
| Shortening the credit's 1.5 s | A dead worker's shards, at three times capacity | In 12.5 to 14 s, and some later | 12.5 to 13.4 s |
| Room for one flight in place of two | The second after a surge from which waits are calm | The 5th | The 3rd to 5th |
| Less room while a crowd's answer is overdue | p99 at four times capacity, s | 14 to 19 | 3.6 to 4.6 |

## Wrong guesses

- **We thought that the door's word would be enough.** It takes three queueing delays to arrive: one for an answer, one for its report, and one for the pause. Until then each client sent every event in a packet of its
  own, 150,000 in the first second. A credit of 4 KiB is still 16 packets. So one rule stayed in the client.
- **That rule first took the quickest append for the distance.** A client whose first append met the overload then thought itself 200 ms away. Renewals come earlier.
- **A far sender's credit grows five times as fast, and a queue looks like distance.** So credit grew fastest just when the door was full. It now does so only while the door sees no queue.
- **Less credit in an overload made it worse.** With a horizon of 500 ms and pauses of 1 s, credit fell to its floor, packets shrank, and the pause grew further. The pause is now added to the horizon.
- **We shortened the horizon by each answer's own delay.** With real processes, one hiccup of 260 ms halved every credit, and the hot shard lost its exemption. Its p99 in a surge was 2.2 and 5.9 s, against 0.7 before. Only a standing queue counts now.
- **Gathering behind an overdue answer first held for every flight.** A hot shard then sent one at a time in an overload. In one pair of real surges its p99 was 799 ms, and 458 once 64 KiB in flight were exempt.
- **The first credit seemed not to matter,** while probes and dials were stubbed out. With them, 1 KiB in place of 4 took three times capacity from 165,000 to 195,000 events/s to 185,000 to 214,000 over the first 18 s, in twelve seeds.
- Pauses of up to 2 s, twice the pause for what lies behind, and the median in place of the quartile changed little. The median would take a region's clients that have just moved for a queue.

## With the rebuilt client

These are runs of the same simulation with nothing stubbed out, and four seeds.

| Offered by 4,000 workers, in thousands a second | 250 | 500 | 1,000 |
| --- | --- | --- | --- |
| Confirmed from the 10th second to the 40th | 221 to 227 | 236 to 243 | 229 to 235 |

So the least is 91 to 95% of the best, and **the target of 95% is missed.** At capacity more events come in batches of one, which cost more. Over spans of 3 s the rate also swings by a tenth, since each
client sends once in about 2 s. The first seconds after a jump from nothing are worse, at 143,000 to 205,000: by their counts, probes, paths and handshakes then take about half of the core.

Two runs, still with the larger first credit, offered 750,000 for ten minutes. Every minute confirmed 221,000 to 239,000, no lease was lost or suspended, and ten dead workers' shards moved within 13.0 and 12.1 s. One had a handover, for a write of 630 ms.
Over twelve shorter runs the shards moved in 12.0 to 13.4 s, against 10.7 to 11.3 in the calm. So **13 s is missed in about one run in five,** counting those with a handover. The last renewal, the notice and the
grant each wait in a starved process's queue. Longer pauses, a queue of 100 ms and a shorter horizon each took 0.2 s off the median, and none ended the misses. Those messages need to go first within a door.

## With real processes

These are single runs with TLS on four cores of a busy machine, just before and after the first commit. The cells are the median and the p99 in ms.

| Load | Before | After |
| --- | --- | --- |
| 2,000 workers, 20,000 events/s | 3.8, 13.5 | 5.6, 12.2 |
| One shard at 100,000 events/s | 2.9, 7.5 | 2.4, 5.6 |
| Events of 300 KB | 5.6, 23.4 | 6.2, 24.1 |
| Three zones 80 ms apart, with three hot shards from the first second | 87, 217 | 86, 222 |

A surge took 2,000 workers from 20,000 events/s to 300,000 for 7 s. The p99 was 1,143 and 1,307 ms with 0.6.0, and 660 with the pace alone, though one run before the last change for hot shards had 1,585. Waits were calm 3 or 4 s after its end, and with the pace after 1 or 2 s. Clients of 0.6.0
against the new doors had 1,315 ms and were calm after 3 s, so holding back their answers does no harm. We could not show that it helps them, and have no figure for gRPC.

At the end we ran 0.6.0 in turn with the whole rebuilt client, on the same four cores. The calm load's p99 was 15.6 and 20.6 ms with 0.6.0, and 22.3 and 14.5 now. In the surge both had a p99 of about 770 ms.
The hot shard's was 571 and 342, and waits were calm after 2 s and after 1. So at this size the two differ little. `surge`, `slow-nodes` and `harborline` have yet to run on a quiet machine with the pace alone.

## Appends that span datagrams

An append of up to 8 KiB now goes in consecutive datagrams, which the door joins. With 2,000 workers and 10,000 events/s of about 1 KB, in two alternating pairs, an event cost the gateways
63 and 66 µs before and 58 and 59 after, and the workers 57 and 64 before and 43 and 45 after. Only one of Harborline's events in ten thousand is that large, so there it only spares a dial. In the simulation's
overloads it changed nothing beyond the noise. We did not widen the path's window: in the simulation's costs, thirteen datagrams cost a door more than one write on a connection.

## What it costs

- If the routes of over three quarters of a crowd get longer for good, the pause climbs to 1 s over some seconds, before the door takes that for distance.
- If every disk of a majority gets over 200 ms slower under one leader, a crowd is paced, though that gains nothing.
- A lost datagram holds up its client's later appends to that set until it is found missing.
- Behind a pause, `Send` waits after about one flight, where the client took 3.5 MiB.
