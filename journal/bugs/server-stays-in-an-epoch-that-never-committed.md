# A server stayed for good in an epoch that never committed

## Found by

The simulation, in 6 of 500 runs of seed 90.

## How it showed

A vouched server was elected, began an epoch, and was killed or cut off before anyone heard of it. The others went on, in a second epoch or with none.
The first report was only that the cluster stayed degraded. Reading all six failures showed that three were worse, with no leader for good:

- The server refused the others' recovery after a power cut, or counted as a second bad disk beside one that had been emptied.
- A server that had been vouched for needlessly heard a leader, and was marked as having lost writes. The leader died before it had caught up, and another disk went back.

## Cause

A server never left an epoch, and a vouch that the others did without was turned into a loss. Both made a sound disk count as a bad one.

## Fix

A server with no leader leaves an epoch that it does not know to be committed. It does so a second after it was refused by a server whose log is as fresh, or by a leader. If no disk has
lost anything, a fresher log shows that the epoch's entries were never committed, by Raft's own rule. It drops those entries and takes a new mark, so any election
with its vote begins an epoch. That is the state of a disk that went back and was vouched for, which the model already had.
A leader takes no client's entry until the epoch's own are committed, so a server that has one knows of that commit, and stays.

A marked server that hears a leader keeps its mark until that leader has admitted it, and no longer counts as having lost writes.

| Other option | Why not |
| --- | --- |
| Enter a sibling epoch of a later term | It was the first idea. It misses siblings of one term, and others that go on with no epoch |
| Leave once a majority with a leader has refused, and count as having lost writes | It was built, and was safe in Spin. Run 198 of the simulation failed, with no leader and a second bad disk |
| Leave at once | After a power cut in the epoch's first milliseconds, one of its two servers joined a history that had been given up, before the two could elect a leader |
| Leave, and take back the epoch's own vouches | Entering the epoch again clears those, and the server has then lost entries of it with no mark (`OLD_MARK`, after 2.2 million states) |

## Cost

Two servers that must both leave could bring each other back, so each stays out for two seconds, unless it hears the epoch's leader or one that has applied it.
If the leader dies while a marked server catches up, the next election may begin an epoch that was not needed.

## Test

`TestServerLeavesAnEpochThatTheOthersNeverHeardOf` and `TestClusterRecoversUnaidedWhileAVouchedServerCatchesUp` in `internal/authority/consensus`.
