# Losing a door at peak

## Problem

[Datagrams](append-datagrams.md) and [standbys](standby-connections.md) were built so that a failed door costs its clients half a second. They had never run on a quiet host at full size. These are single runs at 3faa9030,
with TLS, on 32 cores of an AMD EPYC, with steal of 0.2% at most.

| Scenario | p99, ms | Longest wait | Its bound |
| --- | --- | --- | --- |
| `doors-fail` | 655 | 7,759 | 1,000 |
| The same with UDP blocked | 950 | 7,524 | 2,000 |
| `doors-short` | 1,393 | 6,219 | 5,000 |
| `surge`, which recovered in 15 s | 17,891 | 22,855 | |
| `leader-dies` | 113 | 514 | 1,000 |

## Method

A scratch build counted dials, moves, probes, openings, losses and late appends in each process, and a script printed them beside each second's p99. Most causes showed in the first run that counted them, and few were what we had guessed.
Unless it says otherwise, a figure here is from one run at a quarter of the size, on ten cores of a shared machine, with data on tmpfs.

## With datagrams

| What the counts showed | Cause | Change |
| --- | --- | --- |
| Nine of ten round trips on loopback took over 1 ms. A gateway's return moved 8,000 clients of 10,000 | [The kernel was never asked](bugs/client-never-asks-the-kernel.md) | That fix alone took the moves to 2,500, and the connections at the start from six a client to under three |
| Appends waited up to 6 s on the connection | A client with 100 events a second fills its path during the 300 ms in which it finds the door silent. It then sent all on the connection to the same door, counted as busy, and asked for no path | Nothing goes to the connection while its door is in doubt. A client that outgrows its new path dials at once |
| 5,700 paths were opened elsewhere, for 2,500 clients | A client moved though its own door had answered meanwhile | It takes the new path only if the old one is still bad |
| 2,000 dials a second by clients that could wait | A handshake costs 1 ms in the client and 0.6 in the door, so those took three cores | 500 a second. A client whose need grows keeps its place among those that have yet to dial |
| The p99 stayed at 240 ms for seconds, with no slow answer | Pacing added up a queue of 20 ms that was in the clients' own host | See "Pacing" |

Rows one to four together took the longest wait from 6,731 to 629 ms, and the p99 from 541 to 177. We did not time rows two to four apart. By reading, we also found that the end of a pause of 7 s left every client
expecting answers to take 4 s.

A fleet of 300 processes, and `surge`, showed more.

| What the counts showed | Change | What it gained |
| --- | --- | --- |
| 4,000 openings waited for 10 s. One goroutine did 700 a second, since each waited four times for a lock or a socket | Up to four goroutines, in batches of 64 | The longest queue had 340, and at full size 309. Alone it did not end the collapse of the 300 processes, which were short of CPU themselves |
| A stall tripled the packets: appends went on, with a probe each 80 ms and another door each 100 ms | Appends wait after two unanswered probes, later probes back off, and a crowd's tries are 400 ms apart or more | Not timed alone |
| Up to 10,000 appends a second counted as lost, and as many replies came out of order. A door sends its replies from several goroutines | A missing append gets a moment more, and half of the delay if a reply is missing too | 1,000 to 2,000 false losses a second fell to about 100, on four cores |
| Each client opened a second path when its connection followed to the same door, and a socket for copies of renewals | It keeps the path, and renews on it | Half of the openings, and four fifths of the copies |

## Without UDP

At full size, clients dialled 3,400 times a second before any fault, and nearly every dial failed. **The gateways had no room for the standbys.** With 20,000 open files each, they refused half of them,
after the handshake, and those clients tried again for ever. No smaller run could show that.

| Option | |
| --- | --- |
| Ask for more open files | Right, and the manual says so. But the default must not loop |
| Let standbys fill a door | Four such gateways hold 77,000 connections, and the fleet needs 80,000 |
| **Keep the standby at a server** | Chosen. Servers have the files, and a gateway's death then takes no standby with it. A Welcome says that the door is full, which saves the refused handshake |

Java, Python and TypeScript do not have this rule.

## The hot shard that fell behind

We had suspected that sorting braked the doors. It did not: no set's backlog reached the brake, even in a run that lost 14% of its CPU to the host and left the hot shard 11 s behind. In `surge` it reached nine windows, which still allows a door over 700 MB/s.

The hot shard's client had its 3.5 MiB pending all the time. Behind a crowd's queue of 150 to 350 ms, that carries about 45,000 to 100,000 events a second, so it hardly gained on its 50,000.

| Option | |
| --- | --- |
| Size the window by the present delay, as for distance | A flood would grow its own queue to 32 MiB |
| By what others have in the door, which the credit shows | Most of the queue is in sockets, which the credit does not see |
| **Room for 32 MiB in each second of queue, in a crowd** | Chosen. A flood that is served at 150 MB/s gains only a quarter more |

With 220,000 events/s on four cores and three gateways dead, the hot shard caught up in 8 s. Before, it was still 2.4 s behind when the cores came back after 18 s. That run also had the longer wait for overtaken replies.

## Pacing

These are the p99s in ms of the model in `crowd_test.go`, over ten seeds.

| The spacing | Behind a queue that drops | 2 s after a deep overload |
| --- | --- | --- |
| Adds up any queue, as before | 298 to 392 | 178 to 188 |
| Is never over twice the queue | 420 to 678 | 48 to 66 |
| Shrinks slowly while it is over four times the queue | 466 to 576 | 52 to 94 |
| **Grows only up to twice the queue** | 356 to 402 | 154 to 172 |

Any rule that pulls the spacing down fails where packets are dropped, because there a short queue is the sign that the spacing is right. We also found that nothing ever told pacing of a lost datagram, though a test set that flag by hand. Repeated losses now do.

## A door that is cut off from a set

It was left after 4 s, since a door cannot tell its own trouble from a set's. An idle standby cannot tell either, so comparing two doors would move a whole fleet whenever a set stalls.
The leader can: it gets other doors' receipts. It now calls a door slow after 0.3 s if another has just stored on that set and has not waited for a second. The door then fails its probes, which needs no new message.

In 40 simulated runs an append took 0.5 to 1.1 s, and 0.85 at the median, against 3.0 to 3.8. That misses the aim of 0.5 s. With no other traffic on the set, it still takes over 3 s.

## What could not go

We meant to remove the gates that paths and standbys had made needless. The likeliest was the rule that gives handshakes a quarter of a starved door's CPU. The trial has seven nodes on one core, 12,000 workers and 2,000 events/s, and kills a gateway for 5 s.

| One run each | The worst 5 s, events/s | A dead worker's shard moved after |
| --- | --- | --- |
| 3faa9030 | 182 | 29.5 s |
| Now | 1,993 | 10.5 s |
| Now, without UDP | 1,925 | under 20 s |
| That, without the rule | 0 | not in 40 s |

So it stays, and nothing else went either. The files that choose and leave a door have 25 constants, and those for paths 16 more. They had 23 and 14 before this work. Counted in the same way, 038032ff had 36, and seven reasons to move.

## Two tests that had been eased

The limit of five dials for losing most gateways had become eight in all, with standbys. It is five again, over 200 runs as before, and up to three standbys are counted apart.

`AFailoverTakesNoHandshake` stays as it was changed. The change only makes its start stricter, by waiting for a standby that is still open. It still bars every new connection, and still needs the append to succeed.

## At full size

All runs had TLS and 32 cores. None lost an event or a healthy lease, or suspended a session, unless its row says so. Those before 153177cb had the counters built in. We did not run 038032ff in turn.
It [had](measuring.md) a p99 of 1,130 to 1,323 ms in `doors-fail` and a longest wait of 4,475 to 4,896, under a costlier lab. Later rows also have other work on the servers and the lab.

| Scenario | Code | Steal | p99, ms | Longest wait |
| --- | --- | --- | --- | --- |
| `doors-fail` | Before the hot shard's room | **14%** | 7,913 | 10,870 |
| | 3f89a67c | 0.2, 0.1% | 427, 97 | **3,140, 1,737** |
| | 153177cb | 0.04% at most | **192, 130** | **2,151, 3,080** |
| The same with UDP blocked, for 40 s | Before standbys at servers; 44 sessions were suspended | about 0.3% | | over 9,000 |
| | With them; 2 were suspended | **4.5%** | 4,653 | 13,404 |
| That, whole | 3f89a67c | 0.1% | 1,176 | **4,395** |
| `doors-short`, for 18 s | Before the hot shard's room | 0.3% | 316 | 2,680 |
| `surge`, which recovered in 12 s and kept its bounds | 3f89a67c | 0.1% | 16,089 | 17,525 |

At 3f89a67c, the lab's generator was up to 0.4 and 1.5 s late, probably in a machine whose 500 workers were changing doors. A late timer makes a client patient, and that patience counted once for each probe. 153177cb counts it once, and that made no clear difference.

## Left

- **`doors-fail` misses both of its bounds.** The worst second's p99 is about 200 ms after the kill, and 430 to 780 after a silent failure. In the last run, one more second stood out, 3 s after the pause, with a p99 of 940 ms.
  So a few busy clients probably stayed at the paused door until then. We suspect that `SharesAnOverload` held them until their next renewal, and have not checked that.
- **Without UDP this load fills the machine.** The p99 is 300 to 500 ms before any fault, and about a second while clients replace standbys and return. Every timeout grows with that.
- `thousand-nodes` recovers from its gateway's death in 2 to 3 s at a third of its size. At full size it was still behind 9 to 11 s later in two runs, one of which was overloaded from its start. It has not run with the last changes.
- In `surge`, the rate falls by half for seven seconds after the gateway dies. Its clients have backlogs, so all need connections at once.
- A client that passed over a slow door at its start still moves there later, which costs a twentieth of a fleet one more handshake.
