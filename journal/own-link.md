# A client answers for its own link

## The problem

Release 0.7.0 let [the door's pause](the-door-sets-the-pace.md) replace the client's own pacing. A door judges by the lower quartile of its clients' trips, so it sees only a queue that three quarters of them share.
Workers that filled their own machine's link [waited 9 to 12 s and lost leases](five-years-on-separate-machines.md), where 0.6.0 had 1.2 s. [The simulation](storm-simulation.md) could not show that, since its network had no bandwidth.

It now has a thin link that some workers share, with a queue that drops, a model of TCP over it, a gateway's uplink, and pools. In the storm `full-link`, a fifth of the workers offer three times the packets that their link carries, for 15 s.
With 16,000 workers and the old rules it gave a p99 of 8.1 s, 544 suspensions and 16 lost leases, which is close to the real runs.

## The design

| Rule | Where |
| --- | --- |
| A lost datagram, or a trip 200 ms over the shortest, doubles the client's own pause, from 40 ms up to 500 | `pace/link.go`, and the same in Java, Python and TypeScript |
| Two trips in a row that are 20 ms over the shortest add their excess, up to four times that. Trips with no queue take it off, ever faster | The same |
| The shortest trip may grow by only 1 ms a second, unless the client takes another way | The same |
| While the client pauses for a queue that its door does not see, that counts as a slow answer. So it does not leave its path or dial | Go |
| While it pauses for 200 ms or more and its door gives no pause, late renewals are repeated as quickly as behind its own large appends | Go |

The pause acts as the door's does, and the longer of the two holds. It applies only at a door with 256 clients, which says how long it held each answer, and not to a sender with 256 KiB of credit. TCP can slow the others.
The three other clients are checked against 300 recorded answers of the Go sender. They have not been measured on a full link.

## What it gains

These are single runs of the simulation with 2,400 workers at a scale of 8. The cells are the p99 of all workers' waits in ms, and the suspensions if there were any. The third column is of the rules before their last two conditions were narrowed.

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

The first two columns are from before handshakes took room on the link. On a link too thin for the bytes, three seeds had 48 to 184 suspensions and 8 lost leases without the quicker renewals, and 8 to 160 and none with them.

## What failed

- **Keeping the pause in the door** would have served every client, old ones too, with one copy of the code. But a report is one answer old, and a client whose packets are lost gets no answer. It is [a patch](patches/own-pause-in-the-door.diff).
- **The chooser's distance in place of the link's own** gave 1,561 ms against 623. It includes the commit, and grows by 5 ms a second, so it soon hid a queue of 50 ms.
- **A longest pause of 1 s** outlasted the credit's memory of 1.5 s, so a backlog hardly drained.
- **Pausing outside a crowd** made a far client on a lossy path wait 775 ms longer, where its connection was sound.
- **Quicker renewals at any own pause** fed the overload of full doors, whose word comes late. When 32,000 newcomers joined as many workers, two of six seeds had 20,000 suspensions in place of 6,500.
- **Patience at any own pause** left a paused gateway after 3.3 s in place of 0.9, if another gateway's death had just made a queue.
- We did not build the review's rule that a late renewal stops new datagrams. A crowd repeats a renewal only after 2 s, so one lost packet would hold appends back for that long.

## A guessed distance

The quickest sample may itself have met a queue, so each estimate now has a bound on the harm that it can do.

| Estimate | Its bound |
| --- | --- |
| The sender's, which sizes its buffer | [The buffer grows only with the credit](bugs/recall-runs-out-behind-a-busy-door.md#its-return) |
| The door's two of its leader, which an election resets | At most 400 ms is distance, as in the chooser |
| The door's of its clients, which the longest pause resets | The same |

They are still separate estimates, and that of `lanes` is unchanged.

## What is left

- A link with a queue of under 20 ms shows only losses. The clients then go over to TCP and dial, and wait about 2 s.
- A link that cannot carry the events' bytes still suspends leases.
- If a route grows by 60 ms and the client keeps its door and its path, it pauses for up to 160 ms, ever less over 40 s.
- A client that sends no appends learns nothing of its link.
- Counting a session's silence only while the doors were listening is not begun.
