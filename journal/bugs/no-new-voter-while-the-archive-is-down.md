# While the archive was down, no added server voted

## Found by

An independent test of the fixes for growing a cluster, on real processes. No release had the bug.

## How it showed

One server of three was dead, and the archive was down. The server that was to replace it stayed a learner until the archive was back, and one more crash stopped appends.

## Cause

Two fixes met. A node [is complete only once it has opened the archived objects](replace-frees-the-only-server-that-reaches-the-archive.md), and a learner
[votes only once it is complete](crash-while-growing-loses-events-with-no-bad-disk.md).

## Fix

A report also says how far the node has copied the bundles, runs and indexes, and the vote goes by that. The end of a change of members, and every answer that a
server can be stopped, still go by the opened objects. What a node reports as held would have needed no new field, but it counts sealed bundles whose verdicts a restart forgets.

`member replace` also waited until the new server had no problem at all. If the old server does not answer, it now removes that one as soon as the new one votes.
It does so only from cluster version 4, since an earlier leader lets a server vote before it has the events. Until then, `member remove` does it.

With the earlier vote alone, the command took the vote from a live lone server before its successor had noticed that it could not reach the archive. It freed no disk, but it left the
cluster with the worse server. So for an old server that answers, it now also waits until the new one has finished joining its sets.

## Cost

One more field in a node's report, which earlier releases ignore. A server that was started without the archive's settings now votes, as it did in earlier releases, and the status names its problem.

## Test

`TestAServerThatCannotReachTheArchiveVotesAndFreesNoOther` in `internal/sets`, `TestANodeIsNotCompleteUntilItHasOpenedItsObjects` in `internal/storage`, and
`TestAReplacementKeepsNoDeadVoterForAProblemOfTheNewOne` and `TestAReplacementKeepsALiveServerUntilTheNewOneHasJoinedItsSets` in `internal/cli`.
