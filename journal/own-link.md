# A client answers for its own link

## The problem

Release 0.7.0 let [the door's pause](the-door-sets-the-pace.md) replace the client's own pacing. A door judges by the lower quartile of its clients' trips, so it sees only a queue that three quarters of them share.
Workers that filled their own machine's link [waited 9 to 12 s and lost leases](five-years-on-separate-machines.md), where 0.6.0 had 1.2 s. [The simulation](storm-simulation.md) could not show that, since its network had no bandwidth.

It now has a thin link that some workers share, with a queue that drops, a model of TCP over it, a gateway's uplink, and pools. In the storm `full-link`, a fifth of the workers offer three times the packets that their link carries, for 15 s.
With 16,000 workers and the old rules it gave a p99 of 8.1 s, 544 suspensions and 16 lost leases, which is close to the real runs.

## The design

| Rule | Where |
| --- | --- |
| A lost datagram, or a trip 200 ms over the shortest, doubles the client's own pause and the queue that came before, from 40 ms up to 500 | `pace/link.go`, and the same in Java, Python and TypeScript |
| Two trips in a row that are 20 ms over the shortest add their excess. Trips with no queue take it off, ever faster | The same |
| The shortest trip grows only after [a trial](#the-trial), or if the client takes another way | The same |
| While the client pauses for 200 ms or more for a queue that its door does not see, that counts as a slow answer. So it does not leave its path or dial | Go |
| While it pauses for 200 ms or more and its door gives no pause, late renewals are repeated as quickly as behind its own large appends | Go |

The pause acts as the door's does, and the longer of the two holds. It applies only at a door with 256 clients, which says how long it held each answer, and not to a sender with 256 KiB of credit. TCP can slow the others.
The three other clients are checked against 300 recorded answers of the Go sender. They have not been measured on a full link.

## What it gains

These are single runs of the simulation with 2,400 workers at a scale of 8. The cells are the p99 of all workers' waits in ms, and the suspensions if there were any. The last column is from before the conditions of the last two rules were narrowed, which changed its second and third rows to 375 and 934.

| The link | Before | The pause kept by the door | The pause kept by the client | And patience |
| --- | --- | --- | --- | --- |
| Room for two thirds of the packets | 1,274 | 125 | 106 | 106 |
| For a third, with a queue of 50 ms | 6,668, 32 | 3,817 | 440 | 368 |
| The same without UDP | 7,963, 80 | 3,129 | 1,221 | 758 |
| With a queue of 300 ms | 4,243 | 1,962 | 811 | 717 |
| With a queue of 15 ms | 7,160, 56 | 5,046 | 1,819 | 2,367 |
| 40 ms away | 7,651, 72 | 4,522 | 1,135 | 1,245 |
| Room for a fifth, which barely carries the bytes | 9,798, 80 | 7,193, 16 | 5,210 | 3,695 |
| Ample room, and 1% loss | 46 | 45 | 59 | 60 |
| Ample room, 40 ms away | 112 | | 112 | |

The first two columns of figures are from before handshakes took room on the link. On a link too thin for the bytes, three seeds had 48 to 184 suspensions and 8 lost leases without the quicker renewals, and 8 to 160 and none with them.

With real processes and TLS, 650 Go workers used one gateway. Of those, 200 offered 4,000 events/s for 15 s through a link that passes only so many packets toward it, with a queue of about 50 ms.
The cells are those 200 workers' median and p99 in ms, from single runs on three cores of a busy machine. No lease was suspended.

| Packets a second | 0.6.0 | 0.7.0 | Now |
| --- | --- | --- | --- |
| 2,700 | 126, 680 | 377, 4,222 | 63, 121 |
| 1,800 | 484, 3,423 | 1,466, 8,644 | 145, 2,508 |

At 1,300 and for 25 s, both releases confirmed only half to three quarters of the events, with a p99 of 29 s, and so did the pause without the patience. Hundreds of dials filled the link. With the patience, two runs of 15 s confirmed all, with a p99 of 2.9 and 7.9 s.

A shard at 50,000 events/s among 900 workers kept its rate, in one zone and over three that are 80 ms apart. Its p99 was 27 and 29 ms before and 31 and 32 after, and over the zones 190 and 212 before and 108 and 201 after.

## What failed

- **Keeping the pause in the door** would have served every client, old ones too, with one copy of the code. But a report is one answer old, and a client whose packets are lost gets no answer. It is [a patch](patches/own-pause-in-the-door.diff).
- **The chooser's distance in place of the link's own** gave 1,561 ms against 623. It includes the commit, and grows by 5 ms a second, so it soon hid a queue of 50 ms.
- **A longest pause of 1 s** outlasted the credit's memory of 1.5 s, so a backlog hardly drained.
- **Pausing outside a crowd** made a far client on a lossy path wait 775 ms longer, where its connection was sound.
- **Quicker renewals at any own pause** fed the overload of full doors, whose word comes late. When 32,000 newcomers joined as many workers, two of six seeds had 20,000 suspensions in place of 6,500.
- **Patience at any own pause** left a paused gateway after 3.3 s in place of 0.9, if another gateway's death had just made a queue.
- We did not build the review's rule that a late renewal stops new datagrams. A crowd repeats a renewal only after 2 s, so one lost packet would hold appends back for that long.

## The trial

At first the shortest trip grew by 1 ms a second, and the tables above are from then. So [a longer route](bugs/route-that-grows-passes-for-a-queue.md) and [jitter](bugs/jitter-passes-for-a-queue.md) passed for a queue.
BBR and LEDBAT++ slow down now and then to measure the distance again. But one of hundreds of clients on a link cannot drain its queue, so a delay that stays proves nothing alone. A full link also loses packets, and a route does not.

So a delay is a queue at first, and is on trial for 3 s. If that loses nothing and the delay is still there, the trial's shortest trip is the distance and its spread the jitter. After a trial with a loss, the next six accept only trips within 5 ms of each other.

The cells are the p99 in ms of three seeds, with room for a third of the packets.

| The rule | With UDP | Without |
| --- | --- | --- |
| The slow growth | 415, 280, 913 | 985, 1,605, 980 |
| Only losses count | 2,260, 1,921, 3,997 | 4,087, 4,186, 3,997 |
| A delay counts only for 24 trips after a loss | 1,021, 972, 1,613 | 2,547, 3,473, 2,359 |
| A trial of 8 trips, with no memory of losses | 1,499, 1,511, 2,048 | 1,851, 2,138, 1,282 |
| A trial of 3 s, with no memory | 1,335, 1,138, 2,048 | 2,138, 1,593, 1,388 |
| With none for 20 s after a loss | 494, 563, 1,017 | 1,437, 714, 845 |
| The same, but the loss that begins a trial is excused | 1,597, 1,732, 2,293 | 1,458, 1,114, 899 |
| Six trials that accept trips within 20 ms, and patience only from 200 ms on | 389, 376, 1,003 | 1,548, 1,150, 815 |
| **Within 5 ms, and a loss also doubles the queue before it** | 456, 501, 598 | 868, 966, 913 |

We had guessed that losses alone would do. But the first second decides the p99, and only the delay shows in time. Seeds differ much: three more gave 1,966, 1,552 and 763 with UDP, and 1,863, 741 and 952 without, where the slow growth had 1,531, 1,069 and 641.
Forgetting the jitter at any second loss, and not at a trial's end, made a client with jitter and 2% of loss pause for a third of its time, against 6%.

## A guessed distance

The quickest sample may itself have met a queue, so each estimate now has a bound on the harm that it can do.

| Estimate | Its bound |
| --- | --- |
| The sender's, which sizes its buffer | [The buffer grows only with the credit](bugs/recall-runs-out-behind-a-busy-door.md#its-return) |
| The door's two of its leader, which an election resets | At most 400 ms is distance, as in the chooser |
| The door's of its clients, which the longest pause resets | The same |

They are still separate estimates, and that of `lanes` is unchanged.

## Rules and constants

The count of [constants](storms-left.md#rules-and-constants) is 281, as it was. This work added two and took out one, so **it did not make them fewer.** The path's own window of appends went, which halved at each loss,
since the pause does its job. So did the lower threshold for closing a door. We then took three more rules out in the simulation, one at a time, and each is still needed.

| Taken out | Suspensions of 36,000 workers through a gateway's death, in six seeds | Thousands of events/s at three times capacity |
| --- | --- | --- |
| Nothing | 0, 0, 40, 0, 0, 8 | 165 to 173 |
| The turns that a late renewal's two routes take | 0, 136, 896, 0, 0, 1,624 | 167 to 174 |
| Asking for fewer renewals | 8, 240, 200, 0, 0, 40, and up to a quarter fewer events | 165 to 173 |
| Gathering behind an overdue answer | 104, 0, 56, 0, 0, 0 | 116 to 135 |

The trial replaced the slow growth of the distance and the bound on a pause without loss, and took two constants for their two. [The hurry at a lease's end](bugs/slow-answers-leave-too-few-renewals.md) and
[the timing of far doors](bugs/fleet-with-no-zone-spreads-unevenly.md) added one each, so **there are again no fewer.** We hoped that the hurry would make three older rules needless, and took each out.

| Taken out | What happened |
| --- | --- |
| The earlier hurry at a door that shows no load | Beside stuck gateways, 24 of a crowd's 400 sessions ended, against none |
| The quicker renewals at a long pause | With room for a fifth of the packets, two of three seeds had suspensions, against none |
| The patience at a long pause | With a queue of 15 ms the p99 was 3.9 to 6.0 s, against 3.0 to 4.1 |

## What is left

- A link with a queue of under 20 ms shows only losses. The clients then go over to TCP and dial, and wait about 3 s.
- A link that cannot carry the events' bytes [still suspends leases](bugs/link-too-thin-for-the-bytes-costs-more-leases.md).
- A longer route, or new jitter, slows a client for a trial.
- A client that sends no appends learns nothing of its link.
