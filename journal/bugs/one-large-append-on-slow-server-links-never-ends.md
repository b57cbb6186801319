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

**At 1 Mbit/s it is still open.** The entry then crowds out the heartbeats themselves, and each election starts it again. Pacing the bulk
connection by the heartbeats' delay has not been tried.

## Cost

A leader whose link alone was slow kept the lead until its entry had arrived, which [was put right later](leader-with-a-crawling-link-keeps-the-lead.md).
Other appends and renewals still wait behind that entry, since the log has one order. A follower that is
probed with large entries needs one more round trip.

## Test

`TestAnEntryThatIsStillArrivingIsNeitherGivenUpNorRepeated`, `TestALargeEntryIsNotSentWithEachProbe`,
`TestALeaderGivesWayIfItsEntryAlwaysStartsAgain` and `TestASupplyThatIsArrivingIsNotAskedForAgain` in
`internal/authority/consensus`, and `TestAClientIsToldOfAnEntryThatIsOnItsWay` in `internal/door`. The expected failure
`overload/one-large-append-on-slow-server-links-never-ends` shows what is left.
