# A leader whose entries did not arrive led on

## Found by

An independent test of consensus.

## How it showed

The leader's link lost its full-sized packets, as with a wrong MTU. No append was stored for 60 s, and the status said "healthy".

## Cause

Heartbeats are small and have their own connection, and any reply to one counted as a majority's support. Nothing watched the commit index.

## Fix

A leader whose synced entries get no further for 2 s reports that, and the status says "down". After 3 s it steps down, if
the other servers are present, fit, and a majority without it. It has the longest log, so a handover cannot work and it would
win the election. It therefore does not campaign for 3 s.

It is unfit for 30 s, which among three servers keeps its successor from stepping down too. It waits twice as long before each
further time, up to ten minutes, until it has seen a successor commit. So a fault that all servers share causes few elections.
A leader may step down at any time, so no rule of safety changed.

## Cost

A leader whose link needed over 3 s for one message also stepped down, until [arriving entries counted as progress](one-large-append-on-slow-server-links-never-ends.md).

## Test

`TestALeaderWhoseEntriesAreLostGivesWay`, `TestLeadersDoNotTakeTurnsQuicklyWhenAllLoseEntries`,
`TestALeaderStaysWhenTheOthersCouldDoNoBetter` and `TestTheStatusIsDownWhileTheLeaderCommitsNothing`.
