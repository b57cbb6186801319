# One allowance, and a worker with no connection

## The problem

A late answer made a Go client probe, copy and dial, and those made answers later. With all nodes on one core, 12,000 workers could collapse with no
fault. [The simulation](storm-simulation.md) showed two loops: dials after a fault, and renewals on TLS connections without one. Each earlier fix had
added a rule, until `holder.Core` had five ways to judge whether its door was overloaded, and the sender and the failover read each other's fields.

## The design

- **Package `chooser` judges the door.** It knows no lease or append, and `holder/doors.go` is all that joins it to them.
- **A path carries a session's calls and notices.** A renewal has a fixed layout, and goes with an append if one comes in the last sixteenth of its gap.
- **Each way is judged by its own answers.** A late append on the path no longer probes the connection.
- **A client leaves a door that is silent or has no leader,** by asking another for a path. It replaces its connection at leisure, at the door that
  gave the path, or at once for what no path carries.
- **A late renewal is followed by a new one,** which is also copied past the door.
- **One allowance of 12 pays for it all.** A probe or a copy costs one, and a path or a dial two. A prompt answer earns one.

## What was tried, in order

The figures are from the simulation, with all nodes on one core, six workers for one event a second, a gateway's death, and a scale of 8.

| Step | Outcome |
| --- | --- |
| The allowance alone, with fixed timeouts, and a trickle of one question in 1.7 s once it was empty | 16,000 workers collapsed. We had guessed that 12 questions each were few. For 32,000 clients they are 19 s of the core |
| In a crowd the allowance fades to 5, unless prompt answers keep coming, and slow answers drain it. A renewal is not probed for a second. The trickle is 2.5 s | 24,000 held, and 28,000 in one of two seeds |
| A trickle of 0.8 s and two delays, since a silent door was left too late after one slow answer | 32,000 with leases of 13.5 s collapsed again, with no fault |
| A client with little left waits six times as long as answers queue, before it probes | That held in four of five seeds |
| Closing the connection once the path has moved | At three times capacity, 400 handshakes a second took half of the core. The connection now stays until another is there, and a client with datagrams has no standby |
| No copies of renewals, since a path can move | 600 healthy leases were lost in one collapse: a door opens no path while its leader is late. So copies stay, as the second way of a late renewal |
| Renewals on the path for every client | Two stories of `nodesim` failed, whose network loses a sixth of the datagrams and holds a third for up to 3 s. A lease of 1 s was suspended. And a takeover took 14 s, we infer because a dead worker's last renewal came late. So only a crowd renews there by choice, and only leases of over 3 s. In a crowd that cost remains |
| Counting the silence of a search from its first try, and not from the last datagram | Quiet clients of a dead door had dialled at once, 6,000 of them. With that, 16 of 16 seeds held at 30,000 and 32,000 |
| An allowance that an outage drains like any other wait | After a reboot of all servers, an append on a lossy path took up to 3.8 s. A refill at each word that there was no leader left one run in seven over 2 s. So outside a crowd, the probes about a path do not wait for the allowance |
| Taking the time of a path's opening for its door's distance | In real runs a fleet's start made that 400 ms, and a silent door was left after 1.1 s. The simulation's fleet starts with cores to spare, so it did not show this |

## What each part gains

Each row takes one part out, with 30,000 workers and four seeds. The door already asked for later renewals. This was before the step about a search's silence.

| Without | Confirmed of 5,000 a second | Seeds with suspensions |
| --- | --- | --- |
| Nothing | 3,291 to 4,988 | 2 |
| Renewals on the path | 1,445 to 1,747 | 4 |
| The allowance | 1,793 to 1,998, with 80,000 to 153,000 dials | 4 |
| The patience of a client with little left | 2,203 to 3,435 | 4 |
| Telling clients only slowly that a door is gone | 2,197 to 4,994 | 3 |
| The leisure before a dial | 2,494 to 4,988 | 1 |
| Doubling the trickle | 4,083 to 4,980 | 2 |
| Renewals that share a packet | 4,918 to 4,989 | 0 |

The last three are within the noise of four seeds here. These workers seldom have an append for a renewal to go with. With 36,000 workers, the doubling cut a collapse's
packets from 50,000 to 61,000 a second to 32,000 to 35,000, and did not end it.

## Where it stands

| Target | Before | Now |
| --- | --- | --- |
| Workers through a gateway's death, simulated | Under 15,000 | 24,000 in five of five seeds. 32,000 in three of five, after a later change to the servers' rounds. 36,000 collapse |
| Longest wait when gateways fail, simulated | Over 0.7 s | 0.44 to 0.49 s, and up to 0.61 s with large appends |
| The same without UDP | Over 1.5 s | 2.8 s, still missed |
| A gateway's death under 12,000 workers without UDP | 128,000 to 155,000 dials, and two thirds confirmed | 12,000 to 16,000 dials, and all confirmed. About 300 were suspended, and three of five seeds lost 8 leases |
| `doors-fail`, real, 4,200 workers on four busy cores, one run | 0.65 s with 2,600 | 0.54 s |
| `zone-returns`, real, 3,000 workers, two runs | Not run | Healthy waits of 0.73 and 0.71 s, and takeovers within 11.4 s. 13 and 18 sessions were suspended; those that we traced were new ones of returning workers, whose processes had stalled |
| `leader-dies`, `doors-short` and `paused-holders`, real, 3,000 workers, shortened, one run each | Not run | No lease lost or suspended. The longest healthy waits were 0.48, 2.5 and 0.05 s, and takeovers took up to 11.3 s. In `doors-short` the fleet's own processes lagged by 1.9 s |

Without UDP, the second failure finds clients whose standby is not made yet, and their dials are spread over 2.5 s. A quarter of that spread gave 1.75 s, with the
gateways' cores full, so we kept it. The full sizes were not run.

Gone are the five judgements of overload, the blame of a path, the timers of copies and of side renewals, and the standby of a busy or slow client with
datagrams. `holder.Core` went from 161 methods to 106, with the sender's rebuild. But the code is not smaller: failover and renewal had 1,728 lines
and 50 constants, and have about 2,200 and 53. A renewal still has five routes. The door keeps `shed.go` and the relay, which other clients need.
The connection's watch is still much as it was, beside the path's. One watch for both is the next thing to try.
