# Who lost leases on a starved host, and who waits last for a failed door

## Problem

Two runs on starved hosts lost healthy leases: 2,400 in [the steady state](steady-state.md), and 800 in `doors-fail` without UDP. That would break promise 8 if those workers were running.
And `doors-fail` [missed its bound](losing-a-door.md#left) of 1 s, for a cause that we had only guessed.

## Method

A scratch build kept each client's last 96 steps, with its estimate of delay, and printed them when an append was late or a session ended. It also logged each renewal as it was made, reached a door and was applied.
The counters that we had used before could not show what one unlucky client of 40,000 was waiting for.

## Lost leases

The two runs had no such trace, so we starved each part in turn, for 30 to 35 s, by confining it to one core beside spinning processes. There were 4,000 workers in two processes, at 50,000 events/s with TLS. Each row is one run.

| Starved | The cores that it got | Healthy leases lost |
| --- | --- | --- |
| The only gateway | 0.08 | 0 |
| The same, without UDP | 0.08 | 0 |
| All servers and the gateway | Under one in all | 0 |
| The workers | 0.1 for all 4,000 | 0 |
| The workers | About 0.01 | 229,309 |
| The workers, without UDP, while doors fail | About 0.15 | 185,301 |

| Why a session ended | At 0.01 cores | Without UDP |
| --- | --- | --- |
| Its worker made no renewal for 10 s | 3,705 | 3,059 |
| It made one, which reached no door in time | 152 | 129 |
| It read no confirmation for a lease, so that its renewals stopped counting | 4 | 104 |
| Not classified; the two that we read were new sessions that first renewed too late | 0 | 7 |
| The longest time from a door to apply, of all applied renewals | 60 ms | 71 ms |

**So the workers had not run.** Their timers fired up to 17 s late, since one process stands in for 2,000. Without UDP, its handshakes probably take what little CPU it has. driftlab calls a worker healthy unless a fault hit it, so it counts these.
That fits the steady run, whose machines fell 46 s behind, but does not prove what happened in it.

The second row had a fault of the client's in it. One that woke late staged its renewal, to write it itself. A probe in the same moment then handed both to another goroutine, for which one renewal waited 7.7 s. The probe is now staged too.
We did not repeat the starved runs with that.

A starved client also takes its door for silent while the answer lies unread, and dials. We did not have it ask the kernel for unread bytes, since a hook that blocks the reader would then keep it at that connection.

## A quarter of the cores taken away

At a quarter of the size on ten cores, taking a quarter for 6 s lost no lease, and the longest wait was 17 ms. But that load needs only six cores, so it was no overload.
A run with 150,000 events/s on four cores met our time limit before its report. Its fleet took about 80 s to start, and its progress showed 46,000 events/s in the fault, then none, and then 226,000 as it drained.
**We do not know why it showed none, so recovery from such an overload is not shown.**

## The last waiters

| What a trace showed | Change |
| --- | --- |
| A client waits about four times its estimate of delay for a silent door. Two seconds after a stall, that was still 370 to 680 ms, so it waited 3.2 to 4 s | The estimate fades in 0.5 s, not 2. In virtual time, a failover 2 s after a stall fell from 1.9 s to under 0.5 |
| A late confirmation set the next renewal for a time that had passed. That counted as a late timer, and raised the estimate to 992 ms | No timer is set in the past |
| The last of all had lost their connection with the first gateway, and then their path with the second. The 250 ms before a renewal's copy counted as delay, so their next append waited 1.8 to 2 s | The delay counts from the copy |
| At a starved gateway, the hot shard's client stayed for over 22 s, though other doors confirmed its copies in 10 ms. That counted only once its own door had failed | That condition is gone |

We had suspected that `SharesAnOverload` held busy clients at a dead door. It can, as a test in virtual time showed, and such a client now dials at once. But it was not the cause in the quiet runs at full size.

These ran on 32 cores with TLS and the traces. The faults were 10 s apart, in 28 s, so the p99 is higher than the whole scenario's would be. Their steal differs too much for a ratio.

| Code | Steal | p99, ms | Longest wait |
| --- | --- | --- | --- |
| Before | **4.6%** | 2,744 | 8,986 |
| With all but the third row | 1.6%, 0.07% | 401, 217 | 2,303, 2,174 |
| That, without UDP | 0.03% | 1,270 | 4,424 |

## Other languages

`bench/languages` passed its bound of 2 s, with 240 workers. These are the longest waits in ms, of one run each. Its gateways have room for all standbys, so it says nothing of full ones.

| The gateway is | Python | TypeScript | Java |
| --- | --- | --- | --- |
| Killed | 222 | 143 | 136 |
| Cut off from its clients | 623 | 537 | 521 |
| Paused | 605 | 609 | 488 |
| Cut off from the leader | 799 | 559 | 515 |

## Left

- **`doors-fail` is not shown to keep its bounds.** The third row's change came after the runs above.
- One of the lab's machines stalls for 550 to 830 ms while 500 of its workers change doors. That is part of every wait on it, and makes its clients patient. It probably sets the p99.
- Without UDP, one last waiter had no standby that worked. It spent 1.7 s on patience and 1.2 s awaiting its turn to dial. Two others were paced, by 0.6 and 1 s: a stall between two quick trips looks like a loss in TCP. We did not find why they waited for three such spacings.
- A door that is cut off from the leader or from a set is left no sooner than before, and no constant has gone.
