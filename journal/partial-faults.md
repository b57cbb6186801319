# Partial faults of the network

Release 0.5.0 survived a node that was cut off entirely, but not one dead connection, a wrong MTU, or a firewall that stops only
new connections. In each case something that still worked vouched for something that did not. Two rules replace that.

**Each connection is judged by its own progress.** A door's three connections to a server, its connection to a storage node, and a
server's control connection each have their own probe and their own count of silence. Part of a frame counts as progress.

**A leader is judged by what it serves.** The rule `CutOff` in `health/lead.go` compares two things, sets before doors, so that
the order has no cycle:

| Measure | Of the leader | Of a follower |
| --- | --- | --- |
| Sets | Those of which its polls or its ledger reach no majority | Those of which its door reaches no majority. It makes new connections to a set that the leader fails |
| Doors | How many have a link to it that works both ways | The same, sent in its replies to heartbeats |

The count of doors travels with the heartbeats because those are the last messages that still pass. Two servers that lack
different doors count as equal, and the status then names the gateway.

## What keeps the lead from flapping

Only a leader gets bundles, so a door whose own link loses large packets looks sound to every follower. A move for a door's sake
is therefore a trial, and has the rest that all servers share. Once such moves have been in vain, the next waits 32 s, and that
doubles up to ten minutes. A move for a set waits only for the leader's own pause between tries, as before, so that a bad door
cannot hold up a set. Among the better followers, one that has failed as the leader comes last.

That rest ends [when the fault does, or a new one comes](bugs/one-gateways-past-fault-keeps-a-cut-off-leader.md). The successor
must first [get a large message to a majority](bugs/lead-moves-into-a-zone-with-a-wrong-mtu.md). No handover begins while a large
entry is on its way: at 1 Mbit/s, a first version handed over because the entry crowded out the doors' probes.

## Other ways

| Way | Why not |
| --- | --- |
| A follower passes a door's bundles on to the leader | It is a second path for every append and renewal, with its own order and its own failures |
| Probes as large as a full packet | With jumbo frames that is 9 kB on every idle link, across zones |
| Followers poll the sets and send ledgers, to be measured as the leader is | It multiplies that traffic by the number of servers, and nodes must heed only one ledger |
| The lead moves only if no gateway at all reaches the leader | A worker behind a load balancer may still be given only the one that does not |

## What is left

A client with one door still waits while that door cannot reach a set. Only a relay of its bundles through a server would help,
and that was not built.

Appends still wait when the leader's zone can send but not receive. With 3,000 workers on five cores, the longest wait was 1.8 to
6.5 s in eight runs, with a median of 3.0 s. Before these and other changes of the same day it was 1.6 to 3.7 s in six runs, with
a median of 2.2 s. The difference was not traced. A leader that steps down after 300 ms without a majority, instead of 750 ms,
gave 1.6 and 2.0 s. That is still over the trial's bound, and would cause needless elections, so it was not kept.
