# Slow servers and storage nodes

## Problem

A leader handed over only when a write had hung for 300 ms. One whose network added 10 ms each way raised the p99 from 14 to 122 ms, and one whose
syncs took 50 ms raised it to 250, for as long as the fault lasted. A leader whose host took half of its cores made the median eight times slower.

## Who judges

| Option | Why, or why not |
| --- | --- |
| The leader, by its own commit time | It cannot tell a slow network of its own from a slow one everywhere. That takes the time between two followers |
| Each server reports its times, and the leader compares them | A frozen or slow clock would make its server look the quickest |
| Each server reads the kernel's figures for CPU and disk | Blind to the network, different on each system, and not testable in made-up time |
| **Each server compares its peers, on its own clock** | **Built.** A clock's rate cancels out. It also finds slow followers, and one bad link convinces only one judge |

A probe is answered once the peer has synced and applied what it had, and the answer queues behind the entries that it sends. So one number covers disk, CPU,
delay, loss and a full link. There is one probe under way for each peer, at most every 50 ms and every 8 entries, so delay adds none and an idle cluster sends almost none.
A peer is late in a period of 400 ms if it took over three times as long as the others, and 3 ms more. It is slow once its late periods are five ahead of the others. Most of the other voters must say so.

A storage node has no probes. The leader polls it ten times a second anyway, adds the time of its latest write, and applies [the rule for doors](slow-doors.md).

A slow node does not make the cluster degraded. A third server in a distant zone is slow for good, and every wait for a healthy cluster would fail.

## Handovers must not feed on themselves

A leader has more work than a follower, so in an overload each leader in turn is the slowest server. Three rules stop that:

- Nobody hands over to a server whose apply is busy for over half of the time.
- A successor that is never quick for 3 s concludes that the load is the cause, and stays for ten minutes. In made-up time, a steady overload causes one handover.
- The rest between such handovers doubles from 8 s. Twelve waves of overload in two minutes cause at most four.

**That was not enough.** With 40,000 processes on five equal VMs, at 486,000 events/s, there were three handovers for slowness and one failed attempt in 125 s: one 2 s after the load began,
and the rest while the servers held the gateways' clients. Sending every event to four followers makes a leader about three times later than its peers even in the calm.
So each judge now learns a leader's usual extra time, and allows for it. It excuses the leader while the log grows twice as fast as usual, or while the other peers
have slowed down too, since a leader's fault causes neither.

**The first allowance was too generous.** We logged every judge's periods on five VMs at 500,000 events/s, and replayed them under other rules.
In the calm, followers answered in about 4 ms and the leader in 9. Delayed by 10 ms each way, the leader took 26 to 30.

| Allowance | Verdict on that delay | Verdict on a leader whose host slowed down, unplanned |
| --- | --- | --- |
| Three times the usual extra time | Never: the p50 stayed at 56 ms, against 15 | After 9 s |
| **The usual extra time** | **After 2.0 s** | **After 3 s** |

**A fault that began in a surge was excused for good.** The judges learned its delay as the cost of leading, and each later period confirmed that, although the load had fallen to a twentieth.
The whole-node simulation showed it (seed 100500582): a leader that was 142 ms late stayed in 5 of 23 replays. The allowance now shrinks with the load, once that is under a quarter of the usual.
All of 181 replays then handed over, half of them within 5 s and the last after 15. We have not timed this on real machines. A fault that begins in a surge whose load stays looks just like the cost of leading, and is [excused for a minute](bugs/leader-slow-since-a-surge-is-excused-for-good.md).

That was not all of it. In seed 111400655 the load was always light, and a few more appends looked like a surge. So the allowance also shrinks below 64 KiB of log a second, whatever is usual.
That seed failed 7 of 454 replays before, and none of 703 after. A first try at 256 KiB broke two tests of a leader under load, whose logs are slower than that.

One handover from a leader with 900 ms of entries in its queue failed, since it was given up after 300 ms. A handover for slowness now gets a second.

## Answering ahead of the leader's disk

Raft commits once a majority has synced, with or without the leader. But our leader applied only what it had synced itself. It now applies up to 32 MiB ahead.

| What needs the leader's own sync | Options | Chosen |
| --- | --- | --- |
| Its storage node reads events from the log | Serve them from memory, and keep them out of every report of what is synced | Tell the node of an entry only once it is synced. Storage did not change at all |
| A snapshot must not be past the log's end | | It waits |

The model of unsure servers had assumed that a leader syncs at once. With `LATE_SYNC` it syncs at any later time or never. That is safe with three servers
(23 million states) and with five and two wipes (10 million). A leader that counts itself before its sync loses a commit within 21 steps.

## One machine

`slow-nodes` at 3,000 events/s on three busy cores, where the calm p99 was about 17 ms. One run each.

| p99 of each second of the fault, ms | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| The leader's network, with the handover | 128 | 130 | 31 | 31 | 18 |
| The leader's disk, with the handover | 260 | 335 | 325 | 20 | 26 |
| The leader's disk, also answering ahead | 22 | 20 | 20 | 24 | 19 |

A later run of the whole scenario had a lasting p99 of 1.1 times the calm one. It missed the bound of 300 ms on the longest wait, with 329, in the 2 s before clients had left the slow gateway.

## Separate machines

Five servers of 8 cores, six gateways and 4,800 workers on 48 connections, with TLS, at 500,000 events/s. One run for each row, in which every event was read back and no promise was broken.
The traffic went through tunnels. A calm second had a p50 of about 13 ms and a p99 of 20 to 40, and now and then of 150.

| Fault | p99 of the first 3 s, ms | Of the later seconds | Handovers |
| --- | --- | --- | --- |
| The leader's network, 10 ms each way | 70 to 92 | 18 to 25 | One, after 2.3 s |
| The leader's syncs, 50 ms | 31 to 33 | 23 to 48 | One, after 2.2 s |
| The leader has one core | 98 to 367 | 23 to 50 | One, after 2.4 s |
| A gateway, 25 ms each way | up to 120 | 20 to 44, and once 152 | None |
| Every server has two cores | 39 to 65 | 28 to 90 | None |

Ten calm minutes at that load, with every server's feed read and trimmed, had no handover and no election. Each follower found the leader late in 24 to 73 of 1,500 periods, and nobody became slow.
The followers counted as busy in 3% to 59% of the periods, so that rule is close to holding back a handover at full load.

| Longest wait, ms | Runs | Aim |
| --- | --- | --- |
| The leader killed | 158, 179, 130 | 300 |
| The leader frozen | 393, 366, **3,074** | 500 |

In the last of those, the server that was elected sat on a VM that could not carry a leader's traffic, as another run also showed. It was found slow after 2.3 s,
and then waited out a rest of 4 s. An elected leader now rests for 2 s, and the other two figures are from after that VM was replaced. Nothing can know such a machine before it has led.
These runs had 48 connections, so they do not replace [the figures for 40,000](fleet-on-separate-machines.md).

**A run with three servers and a connection for each worker was overloaded from the start,** probably in the tunnels of its four worker VMs: the p50 was 100 ms and the p99 about 900.
It broke no promise and had no needless handover. But a leader delayed by 10 ms each way stayed, and one with a single core went only after about 4 s. We did not find out which rule held them.

**The stall of 3 s when a server came back did not recur.** With three servers, a follower that had been down for 20 s caught up in about 20 s. The seconds' p50 was then 12 to 56 ms and their
p99 29 to 206, against 12 to 39 and 31 to 176 while it was down. The longest wait was 218 ms. Nothing paces a catch-up, so on a link with no room to spare it would slow the commits.
A follower that was delayed by 50 ms each way left the p50 at 11 to 20 ms, but for one second.

## Also found

A leader that was back within 2 s of a power cut counted as one that had been replaced needlessly, which doubled the silence that followers tolerated. A new incarnation no longer counts.
