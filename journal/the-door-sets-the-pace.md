# The door sets the pace

## The problem

A Go client began with the whole credit and a flight of 64 KiB. So 4,000 of them could put five seconds of work into the doors' sockets before the first answer, and
[the simulation](storm-simulation.md) confirmed 35,000 events/s when three times its capacity of about 230,000 was offered. After the first answer, six rules in each client guessed how fast
to go, each from a few samples a second. [Pacing](pacing-clients.md) took 15 s to end after a backlog had. Java was about to need all of them, and Python and TypeScript had none.

## The design

Package `pace` has both ends. Every answer carries a credit and a pause.

| Part | Rule |
| --- | --- |
| Credit | A first credit, which is 4 MiB shared among the door's clients, and what the sender has had answered in the last 1.5 s. A queue behind the door shortens that time, so that the queue settles at 200 ms. A hot shard bears 600 |
| Pause, for the way to the door | Each append reports, in six bits of its tag, how long its client's last one spent between the two. The door takes the lower quartile of each 50 ms, and adds up whatever exceeds the shortest by 20 ms |
| Pause, for what lies behind | Three times what the standing queue has over 200 ms |
| A refusal | Its pause is twice as long as the refusals have lasted, up to 500 ms |
| The client | It keeps to both. Its one rule of its own is to send nothing while an answer is overdue |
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
- Pauses of up to 2 s, a first credit of 1 or 8 KiB, and the median in place of the quartile changed little. The median would take a region's clients that have just moved for a queue.

## What it costs

- If the routes of over three quarters of a crowd get longer for good, the pause climbs to 1 s over some seconds, before the door takes that for distance.
- If every disk of a majority gets over 200 ms slower under one leader, a crowd is paced, though that gains nothing.
- A lost datagram holds up its client's later appends to that set until it is found missing.
- Behind a pause, `Send` waits after about one flight, where the client took 3.5 MiB.
