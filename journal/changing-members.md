# Changing the members, and operating a cluster that has no leader

## A confirmed removal could leave no leader for good

A change of members takes effect on a server when that server knows it to be committed. The commit index is
not worth a write of its own, and under load not even a message, so it rides with the next entry. The leader
confirmed a removal as soon as it knew itself. If the removed leader was then stopped, the others still counted it
as a voter. A rebooted server's census must hear every voter, so it waited for ever. With four servers and one
rebooted follower this stuck in 4 tries of 12, and with all rebooted in 5 of 5.

| Option | Verdict |
| --- | --- |
| Let a change take effect when it is appended, as in the Raft thesis | The library cannot undo a change when the log is cut, and the census and its model assume committed memberships. |
| Let the census skip a server that a pending change removes | Unsafe: the change may not be committed, and that server may hold the only copy of an entry. |
| Have followers report their synced commit index | It needs a write for the commit index alone, a new field, and a way for a removed leader to ask. |
| Wait until every survivor knows | One server that is down would block every removal. |
| **Commit one more, empty entry before confirming** | Every append that carries it also carries the change's commit, and both are synced together. It costs one round for each command, and nothing on the append path. |

That entry reaches only a majority. So servers with no leader also tell each other, every 100 ms, which change
they know to be committed. The receiver must hold that entry, or an earlier one of the same term, and it adopts
the sender's term first, as it does for a snapshot. A leader that removes itself cannot propose the extra entry. It
answers "not the leader", and the door takes the request to its successor.

Looking for the rest of the kind showed two more ways to stick, with no confirmation involved:

- Of two voters, the leader removes itself and its last message is lost. Its log is longer, so it refuses its vote, and as a non-member it never campaigns.
- A learner has the longest log but has not heard that its promotion is committed. The others need its vote, and it does not campaign.

Each rule was taken out alone. Without the extra entry, 24 of the 48 cases of `TestConfirmedRemovalOutlivesAnyCrash`
fail. Without the announcements, both stories above fail, and so does `TestCrashAtAnyMomentOfAChange`.
With both, real processes recovered in 16 tries of 16 for each of the two original cases.

Seed 483 of `TestRandomFaults` then failed through a flaw of the test. Both of two voters had a sync set to fail, the second
failed only after the test's last restart, and nothing started that server again. The test now does.

A removal that is not yet confirmed may still need the old server. So `member remove` and `member replace`,
when run again, wait for the same entry even if the list no longer shows that server.

## Refusals looked like timeouts

A removal that would leave no majority had the code for "send again", so clients did until their time ran out, and then
said that it might still happen. A handover to a dead server did the same. One to a server with a hung disk also held up
appends for 300 ms at each try. `CODE_INVALID` says that trying again cannot help, which is false here, so there is
a new final code, `CODE_REFUSED`. The leader waits 2 s before it refuses, because a member counts as absent after only 200 ms.
A voter that answers but does not keep up with the log no longer counts toward the remaining majority.

## A wiped server could not be vouched for

The server checked the operator's key against its own state, and had none. An old disk is as bad: it lacks new keys, and accepts revoked ones.

| Option | Verdict |
| --- | --- |
| Skip the check on a server with no data | Any key could cause a loss of data. |
| Trust the door's check | The door remembers a key from when the client connected. |
| **Ask every member, and take the verdict of the one that has applied the most** | It needs no leader, and is as fresh as anything that can be had. A silent member costs 1 s. |

## Status with no leader

The totals came only from the leader, so with none they were 0, as were the term and every lag. They now come from the
server that has applied the most, marked as last known. Printing nothing was the other option, but an operator who
must decide on a vouch wants these figures. A server that has no data or replays its log gives none, in the status or in its metrics.

A door took its list of members only from the leader or from a follower that had caught up. With no leader it listed its
seeds, so a server added later was missing from the status and could not be vouched for. A gateway whose only live
seed lagged had to wait for it. Each server now says which entry set its list, and a door with no leader takes the newest.
It dials those members as well as its seeds, since a lagging server may know less than the seeds do.
