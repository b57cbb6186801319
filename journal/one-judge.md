# One judge of health

## Problem

Each fault of a leader, a door or a storage node had been given a rule of its own. Two pieces of code said "three times slower than its peers",
in different ways. Four kept one move of the lead from causing the next: a backoff for unfit leaders, a tenure for slow ones, a rest after a stall,
and a list of who had crawled. Three functions chose a successor. A home for the leader would have had to agree with all of them.

All of them also took distance for illness:

- One node of each set that spanned three sites was slow for good, and so were the far gateways, which then lost all their clients.
- A learner 160 ms away never voted, since it had 100 ms to acknowledge a commit.
- Far peers raised the bar. At 80 ms, a leader that was 150 ms late was within three times their time, and stayed.

And a clear case took as long as a doubtful one. A leader that ran for 10 ms in every 50 stayed for 2.8 to 6.8 s on a busy machine.

## What is distance

| Option | Why, or why not |
| --- | --- |
| Compare only within a named zone | With one server in each zone nobody has a peer. It does nothing for a cluster with no names |
| Take off the present round trip of a plain ping | A leader whose network has just become slow would be "far", and stay |
| The kernel's least round trip of a socket | It sees the nearest proxy, starts afresh at each redial, and does not exist in the simulation |
| **Take off the least round trip of the last 30 to 60 minutes** | **Built.** A delay that was always there is distance, and one that came later is a fault |

Each handshake and each door's probe feeds that figure, so it costs no message. A quarter more is allowed for jitter and drift. One trip that a stopped
clock had shortened would have made a far node slow for an hour, so it is the least of the medians of three.

A fault of the network that is there from the start, or lasts an hour, counts as distance. That must not keep the lead in a bad place, so a leader also
gives way if most of the others find it much farther than the rest. It is not called slow.

## How soon

The old rule wanted five bad periods of 400 ms for a server, and six bad trips in a row for a door. Now each tenth of a second counts by how far it is
over or under the bound, up to three times. A clear case takes six, and a near one takes 2 s as before.

**Two probes in a beat were too few.** With them the throttled leader still took 0.9 to 2.4 s in made-up time. Probes leave on ticks, about 50 ms apart, and
one follower kept finding the leader near its bursts. While any server is in doubt, probes now leave every 20 ms. They also overlap, since one lost probe
would otherwise have counted as a second of delay, which is now enough for a verdict.

| Seconds from the throttling to the next term | 038032ff | Weighed evidence | And quicker probes in doubt |
| --- | --- | --- | --- |
| Made-up time, ten phases | | 0.9 to 2.4 | 0.75 to 0.95 |
| Real processes, side by side at a load of 90 on 32 cores | 1.5, 3.3, 3.6 | | 1.0, 1.0, 1.2 |

A quicker verdict could make a busy machine flap. Evidence against and for weighs the same, so a server must be late for over half of the time. Three servers
that each stall at random for a fifth of the time cause no handover in a minute. A new leader is not judged by its speed for 2 s.

## One rest

A table in `health/lead.go` has each cause, what makes a follower better, and how long that must hold. One rule spaces the moves: the rest doubles with each,
from 0.5 s if appends have stopped and from 8 s if they have not. The leader that leaves tells all the others.

A move is also a trial, since some faults show only in a leader. Once as many leaders have gone in vain as the cluster is built to lose, the cause is
the load or the network, and the rest is 64 times as long at once. That one sentence replaced the tenure's "proven", the stall's "gave up" and the list of crawlers.
With five servers, a steady overload can now cause two handovers where it caused one.

We tried to think of one rest for all causes. A few handovers for slowness would then hold up the replacement of a leader that commits nothing, so each cause counts by itself.

## What stayed

- **The allowance for a leader's own work.** Taking the best delay under the present load as a second distance would be simpler. But the learned allowance was fitted to
  [traces of five machines](slow-servers.md), and we had none to check another against. It moved into the judge, and now never applies under a light load.
- **Raft's own timers,** which replace a silent leader, and their tolerance for stalls.
- **The measurements:** the commit's standstill, a door's blocked sets, and the watch on bulk connections.

So there are fewer rules, but no fewer lines. The change deleted 658 and added 943, of which distance and the leader's home are new. The files that it touched
had 104 named constants before, and have 104 now.

## A second pass

Two more pairs became one. Needless elections and harmless silences each stretched the limit on silence, with a memory of its own, and now such an election counts as a stall. A handover had two
time limits, and now has one, which grows with the measured delay to the successor.

| The files that say whether a node is slow or stuck | Files | Lines | Constants | Causes for which a leader gives up |
| --- | --- | --- | --- | --- |
| At 038032ff, which knew no distance and no home | 21 | 1,644 | 64 | 11 |
| With the judge | 23 | 2,017 | 65 | 8: Raft's two, and the judge's six |
| Now | 22 | 1,997 | 63 | 8 |

One of the six has four triggers: a hung disk, a frozen clock, a damaged log and an inherited backlog. So this is still hardly less than before. What else we looked at would have cost users something:

- One cause for a full disk and an unreachable set would make the first wait 3 s in place of 1.
- Without the allowance for a leader's own work, each rise of the load would cost a handover.
- One limit for a follower's backlog and a new leader's would make followers unfit under an ordinary load.

## It cannot flap

`health/flap_test.go` gives each of three or five servers a judge of its own, and draws their faults, zones and distances. It runs the real rules, which a Spin model would only have copied.

| Faults | What holds |
| --- | --- |
| They all show, and none changes | The lead never returns to a server, even if every rest is over. So the causes cannot undo each other |
| Some show only in a leader | After half an hour, there is at most one move for each server in ten minutes |
| Slowness, distance and the preferred zone change every 4 s to 9 minutes | There are at most 26 moves in the first hour |

The first fails if the lead may go home to a server that is worse off, and the others fail without the rests. They assume that servers hear of each other's moves, and that none restarts.

## In the simulation

With 80 ms between zones, no slow leader stayed in the 24 of the first 400 seeds that have a slow node. Four had before. Once groups' pages had been fixed too, 137 of 138 seeds passed,
where 108 of 400 had failed. In seed 109 a worker with appends of 5 MiB got no answer for 75 s in a healthy cluster. [The likely cause](bugs/lost-datagram-stops-all-of-a-clients-appends.md) was in the door.
