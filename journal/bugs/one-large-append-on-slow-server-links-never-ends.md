# One large append on slow links between servers never ended

## Found by

An independent test of the fixes of giving way.

## How it showed

At 10 Mbit/s, an append of 4 MB that needs 7 s was not confirmed in 100 s, while the servers sent 205 MB. It stopped
nearly all other appends, and leaders stepped down. b4c77bc stalls too.

## Cause

Six rules took a transfer that was still moving for a failed one:

- The leader dialled a follower afresh after 3 s with no answer to an append.
- It stepped down after 3 s with no commit.
- While Raft probed a follower, the whole entry was queued again every 100 ms.
- `TCP_USER_TIMEOUT` ended a stripe whose window stayed shut for 4 s, as it does while the reader is busy with another.
- A server that repaired or copied a log asked again for a piece that was arriving.
- Clients left a door that answered nothing for 4 s, and their appends were logged again.

## Fix

A follower's replies to heartbeats say how many bytes of a large append have come. While that grows by 16 KiB in 10 s, the
leader neither dials afresh nor gives up, unless the entry has had to start again three times. It also tells the doors, which
tell the clients that probe them, and it calls no door slow meanwhile. These messages begin with cluster version 4.

A probe goes without its entries if they are large. Only the control connection has the limit on retransmissions, and its
end closes the bulk connection too. A supply that is arriving is not asked for again.

Three such appends now take about 40 s at 10 Mbit/s. One takes 43 s at 2 Mbit/s.

A first attempt kept the limit of 3 s between pieces. At 2 Mbit/s TCP held single stripes back for longer, and leaders still stepped down.

**At 1 Mbit/s it is still open,** and at 2 Mbit/s the append took over 160 s in two runs of twelve. The entry fills the link's queue, which
holds a second's worth. That crowds out the heartbeats themselves and the doors' probes, and each election starts the entry again. Three more changes
were built, and each was run three times at 1 Mbit/s. None was kept.

| Attempt | Confirmed within 170 s | What remained |
| --- | --- | --- |
| A follower bears with 10 s of silence while a slow entry arrives, and so does the leader | 0 | Doors lost their links to the leader, and elections went on |
| The bulk connection keeps only about 8 KiB unacknowledged | 1 | Elections were much rarer. But the entry must be sent again through a door after [one leader has given way](leader-with-a-crawling-link-keeps-the-lead.md), and a window that small would cripple a fast link |
| A follower closes the connection on which a deposed leader's entry still arrives | 0 | It made no clear difference, at 2 Mbit/s either |

The second is the lead. It needs a window that follows the link's rate and round trip, which is a congestion control of its own on the path of every entry.

## Cost

A leader whose link alone was slow kept the lead until its entry had arrived, which [was put right later](leader-with-a-crawling-link-keeps-the-lead.md).
Other appends and renewals still wait behind that entry, since the log has one order. A follower that is
probed with large entries needs one more round trip.

## Test

`TestAnEntryThatIsStillArrivingIsNeitherGivenUpNorRepeated`, `TestALargeEntryIsNotSentWithEachProbe`,
`TestALeaderGivesWayIfItsEntryAlwaysStartsAgain` and `TestASupplyThatIsArrivingIsNotAskedForAgain` in
`internal/authority/consensus`, and `TestAClientIsToldOfAnEntryThatIsOnItsWay` in `internal/door`. The expected failure
`overload/one-large-append-on-slow-server-links-never-ends` shows what is left.

An independent test met [a related stall](repeated-http-appends-feed-their-own-backlog.md) at 6 and 20 Mbit/s, which is fixed.
