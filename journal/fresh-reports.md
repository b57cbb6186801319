# What an operator is told

## The problem

The runbook says to take one node at a time, and to wait for "healthy" in between. Several answers that such a wait goes by could be false.

| Answer | Why it was false |
| --- | --- |
| `status --wait` said healthy 26 ms after a storage node was emptied. Doing that to each node in turn lost every event | The leader answered from its last poll, which was up to 100 ms old |
| An emptied storage node's `/readyz` gave 200 | A node with no files took itself for a new one. Once it was fed, only sealed events counted |
| An emptied server's `/readyz` gave 200 | It went by the Raft log alone, and events are no longer in the log |
| `set remove` said that the folders could go while a server was copying, or down | A change ended once a majority had copied |
| `member remove`, run again later, said that the server could be stopped | That no set listed it only showed that a majority once had its events |
| `member replace` took the new server for whole | It looked at set 0, and not at the removed sets |
| `set resume` said "has been removed" of a set that had the only copies | The state has one flag for both stages |

The first came from a script that follows the runbook, and the fourth and last from a trial. Reading for their relatives found the others.

## Options for the status

| Option | Why or why not |
| --- | --- |
| Poll more often | It shortens the time in which the answer is false, and a script still fits in it |
| Ask anew only for `status --wait` | Programs that call `Status` take the same decisions |
| Wait for each node's next regular poll | It adds up to 100 ms, and a second round trip if a poll is under way |
| **Ask every node after the question** | Chosen |

Callers who are waiting share the next round, and rounds begin at least 20 ms apart. So there are at most 50 rounds a second, however many callers there are.
A node that falls silent holds up one round for 1 s, and is not waited for again until it answers a poll. Clients that only want the list of doors say so, and cause no round.
Metrics and the doors' list of stopped sets still come from the polls, since nobody destroys anything on their word.

## A node that "is copying" with no fault

In about one run in 1,000, the simulation saw a healthy status and then, with no new fault, a node that was copying. The story of seed 20300919 shows a node cut off for 21 ms,
half a second before the faults ended. A dial in that moment is repeated only after 1 s, so the node very likely did lack a bundle. That is inferred, since 45 replays passed.

The false answer was then the first one. A node was held only to the verdicts that were 1 s old, so it was called healthy while it lacked newer ones. A longer grace would only hide more.
Now a node must show every verdict from before the question. One that is otherwise well is asked again until it does, for up to 1 s. So a node may be as far behind as before, but "healthy" waits for it.

That may not be the only cause. Seed 20600524 failed the same way just before this change, on a server with slow reads that had been emptied 3 s earlier, and passed 15 times after it.
A bundle counts only once the node has indexed it, so a node whose indexing is more than 1 s behind is still said to be copying events that its disk has.

## A server that the door had not heard of

In one run of about 5,000 (seed 130100036), the status was healthy while one of two voters was down. A door asks the servers on its own list, and the leader leaves
the servers' problems to the door. So a server that the door's list lacked was judged by nobody. That list comes on the connection for bundles, and the answers on the one for queries,
so the list can be old while the leader answers at once.

In the story, what the leader sent at 2.02 s could be held up for seconds, the second server joined at 2.42 s, and the false answer came at 5.29 s.
That the gateway's list was held up is inferred from this and from the code, since the story does not show packets.

| Option | Why or why not |
| --- | --- |
| Time the silence of each connection by itself | It shortens the time in which the answer is false, and does not end it |
| Let the leader give reasons for the servers in set 0 | It misses learners, and the door would still count the wrong voters and say "degraded" for "down" |
| **The leader lists the members in its answer, and the door judges those** | Chosen. It also covers a promotion or a removal that the door has missed |

A member that the door did not ask is shown as unreachable until the door's list catches up. The list follows the leader's own entry, which is all that a door of the
last release reads, so it needs no new cluster version. The false answer remains possible while the door or the leader runs that release.

## The end of a change

A majority is enough for safety. But a removal is followed by deleting three or five disks at once, so it now waits for every server. Until then the old nodes stay
in the set, and the last server can copy from them. A server that is down thus blocks a removal, which is why a change now says what it waits for, and can be cancelled.

Replacing a node still ends on a majority. Waiting for the new node would keep both lists in force for the whole copy: with the old node dead, the loss of one more
would stop appends, although the new node could give receipts. So the command waits for the new node, and the set does not. (It now waits too, while the old node is well: see [copying-and-cancelling](copying-and-cancelling.md#a-cancel-that-did-nothing).)

## A server's readiness

If `/readyz` failed whenever a server lacked events, a removal or a loss would take every door out of a load balancer at once. So it waits only until the process has been whole once,
only for sets of which the server is a full member, and not for a set whose copying is failing.

**Judging only the leader's list opened another gap,** which 3 of the next 22,000 simulated runs found (seeds 140201076, 140801096 and 141100361). A dead server was removed while the leader was
asking the storage nodes. Its answer then had that server in set 0, and no longer among the members, so again nobody judged it. The door now also keeps each server of its own list that the leader's sets still name.
