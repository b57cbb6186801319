# An overload should end when its cause does

Two things outlasted an overload: the clients' pacing, and the work that a crowd did to get away from doors that were only full.

## Pacing that never ended

After the second fault in `doors-fail`, the p99 stayed above 500 ms for the rest of the run. A model of some hundred clients behind one queue showed the same, and why. [Pacing](pacing-clients.md) added up to 240 ms for each slow trip,
and took off a sixteenth for a quick one. On a busy machine, a third of all trips are a little over its 10 ms, and that jitter alone kept a long spacing up.

We tried some 900 rules in a quick model, and then about 80 on the real client core, in what is now `TestACrowdIsPacedThroughAnOverloadAndNoLonger`.

- **Behind a queue that does not drop, no pacing at all was nearly as good as any,** and ended at once. Sending nothing while an answer is awaited is enough there. We had meant to remove that rule instead, but without it the p99 doubled.
- **Behind one that drops, no pacing meant 7 s.** So only loss should allow a long spacing.
- **The smaller of two trips' queues** tells a standing queue from jitter, much as CoDel does.
- **Narrowing faster is not enough.** A paced client learns something only once in each spacing, so the way back from a second takes seconds with any rule. It must not go so far.
- **One controller at the door** would have thousands of samples. But clients' reports of their trips would be a spacing old, and its word would take another to reach them. We did not build it.

| The model's p99, ms | Before | Now |
| --- | --- | --- |
| Jitter of 10 ms, and a third of the capacity to spare | 112 | 50 |
| The same, 2 to 5 s after a deep overload | 602 | 176 |
| A door that reads a third of the packets | 620 | 470 |
| A network that passes half of them and drops the rest, over TCP; four seeds | 352 to 396 | 318 to 350 |
| One that passes 40% | 466 to 528 | 360 to 446, and once 3,000 |
| One that passes a third | 582 to 2,010 | **2,370 to 3,484** |

**The last rows are the price.** TCP hides its losses, so the new rule begins more slowly, and a few connections get into long timeouts first. The old rule failed in the same way at a quarter. No rule that we tried won both that row and the second.
The row also depends on the model of TCP: in one that sends nothing during a timeout, nearly every rule had 400 to 570 ms. It has not been run on a real network. A lost datagram is known for certain, and counts at once.

## A crowd that fled

Datagrams and standby connections made it cheap for one client to leave a failed door. Both had fixed times, and to all of its clients at once a full door looks like a failed one. Counters in a scratch build showed these loops.

| In a second | Cause | Now |
| --- | --- | --- |
| Up to 78,000 probes of paths | They were repeated every 80 ms, and four made the path silent | They are two delays apart |
| 45,000 requests for paths, of which 4,000 were granted. Each costs a key exchange | Tries began 100 ms apart | They are four delays apart. An overloaded client asks no other door while its own answers, and an idle one waits for its next append |
| 3,000 paths given up for the connection, which costs the door more | A full socket's losses counted against the path | Not in an overload |
| 60,000 leases whose appends were sent again | In part, a backlog was begun on the path, outgrew it, and went again on the connection | It goes on the connection from the start |
| 5,000 dials, for 100 moves | A session near its end dialled each second, and each client of a slow door wanted a standby | Datagrams keep the session. An overloaded client dials only after another door has answered one quickly, or after 15 s of silence |
| Half as many renewals again | They were repeated beside their copies | Once in a third of the lease |

The rules about leaving and renewing hold only at a door with over 500 connections, and for a client whose datagrams have passed. So a small cluster fails over as before. The simulation has no such crowd, and does not reach them.
In a crowd, a door that slows little by little towards one client alone is no longer left.

### Figures

All are single runs with TLS on 32 cores. These were shortened, and compare only the first two changes of times.

| Scenario | Fixed times | Times that grow with the delay |
| --- | --- | --- |
| `harborline` without a quarter of its cores for 8 s: p99 and longest wait, ms | 1,343 and 5,849, with 1.8% of steal | 262 and 1,044, with 0.2% |
| The same: the p99 of the three seconds after that | 1,740, 330, 137 | 277, 79, 28 |
| `doors-short`: p99 and longest wait | 2,085 and 5,788 | 1,561 and 4,276 |
| `surge`: requests for paths, at most, in a second | 45,000. It fell to 124,000 events/s, and lost 95 healthy leases | 7,000. We ended the run before its report |

With all the changes, the whole scenarios ran once each at f81a0459, with the counters.

| Scenario | Steal | Result |
| --- | --- | --- |
| `overload` | 0.2% | Passed. It confirmed 137% of its earlier peak, and recovered in 13 s. The last 7 s of that ran at a quarter of the rate, probably for the hottest shards alone |
| `surge` | **36%** | Every event was confirmed, and no lease was lost. But it had two elections, nearly stopped for 25 s, and **had not recovered 40 s after the surge,** against a bound of 20 |
| `doors-short` | 2% | The backlog was gone 6 s after the kill, and no lease was lost. But **10,250 events were never confirmed** |

A review then found three ways for a client on a path to be stuck for good, one of them in these rules, and 6fa1656c mends them. We do not know that one of them was the cause. A run at a quarter of the size then confirmed everything.
`TestNoAppendIsLeftWaitingOnceTheDoorIsWell` passed 30,000 seeds both before and after those fixes, so it does not reach them.

## Left

- `doors-short` and `surge` must run again on a quiet host. `backlog` and `gateways-lost` have not run at all.
- While clients moved back to the gateways that had returned, `doors-short` had a p99 of 250 to 800 ms for 11 s.
- The expected failure `lost-gateway-starts-an-overload-that-feeds-itself` still fails. Its seven nodes keep their one core 98% busy in the calm. With only the first two changes the rate fell to nothing for good, and now it is back after 35 s.
  What remains is that starved doors say that they have no leader. Their clients then send 7,000 copies of renewals a second, as in a real outage. Sending fewer would risk the leases behind a door that is really cut off.
- Clients without UDP get none of the rules for a crowd.
