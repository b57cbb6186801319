# Model checking: the unsure-server rule, and lease timing

## Problem

The rule for unsure servers was reasoned, not proved, and two simpler rules had already failed. The
simulation samples histories. The ones that matter here need two disks to go back at just the wrong
moments, so they are too rare to sample. `models/check.sh` explores them all with Spin, within bounds.

## The abstraction

A log is named by its last entry. A vote or an ack counts from the moment it is given; taking office is a
separate step, and the giver may lose its disk in between, which covers late messages without a
message pool. A census hears one member at a time. The checks: no term has two leaders, and every
leader holds every entry committed in an earlier term.

## What it found

**The rule as first designed was unsafe.** With five servers and two wipes:

1. Server 1 stands in term 1 and gets the vote of server 0. Server 0 is wiped.
2. Its census hears 4, 3 and 2, all still in term 0.
3. Server 2 votes for 1, which leads, writes, and is wiped in turn. It answers the census: term 0.
4. Server 0 has now heard every member, is sure, and leads term 1 with the votes of 3 and 4.

"Every member has answered" does not make a snapshot of the cluster. The consensus code had by then gone to
two rounds, for a similar race with acknowledgements, but it judged by the second round alone. The model
broke that too, by moving the same steps into the second round. The fix is to adopt every term heard. Then a
candidate that holds a lost vote has either shown its term in the first round or has already forgotten its votes.

| Rule | Servers | Result | States |
| --- | --- | --- | --- |
| Believe every disk (plain Raft) | 3 | loses a commit or elects twice | 33,000 |
| Abstain to the highest term heard, plus one | 3 | two leaders in a term | 101,000 |
| Hear a majority of the others | 5 | two leaders in a term | 237,000 |
| Hear everyone, once | 5 | two leaders in a term | 80,000 |
| Two rounds, forgetting the first's terms | 5 | two leaders in a term | 132,000 |
| **Two rounds, keeping every term** | 5 | safe, for each of the three placements of two wipes | 8.8, 12.9 and 15.8 million |

## What did not work

The first five-server model let any disk go back by any amount and any census ask in any order. It passed
77 million states with no end in sight. What made it finish: wipes instead of partial rollbacks, a fixed
order of asking, and symmetry over which servers fail.

Fixing the order was nearly a mistake. Asking from the first server to the last, the *rejected* majority rule
came out safe, because every majority then included the candidates. The order is now the reverse, and the
rejected rules are checked under the same bounds as the chosen one, so that a bound which hides bugs shows.

## What is not covered

- Three servers: three terms, three candidates, one rollback of any depth, rules 2 and 3 together.
- Five servers: two terms, two candidates, two wipes, with rule 2 and rule 3 each alone. Together they
  passed 49 million states without an error, but the search was stopped before it ended.
- Growth from one server to three with one rollback, and two wipes among three that the servers know of: two terms each.
  A change takes effect there once it is in the log, and in the code once it is committed.
- Removals, snapshots and repair are left to the simulation.

## Lease timing

`models/lease.pml` has one holder and a leader whose clocks each run at 3/4, 1 or 5/4 of real time, chosen anew at
every step, with any delay, pause and failover. The design is safe in 1.1 million states. Six changes each
break it: no margin at the holder, none at the service, no extra cap, uncapped ticks, counting from the
confirmation, and measuring a tick some time before it enters the log. The last is why `internal/lanes`
makes ticks inside the consensus loop: with a gap, two ticks can count time from before a renewal, and the
service allows for only one.
