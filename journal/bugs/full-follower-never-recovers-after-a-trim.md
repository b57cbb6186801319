# A full follower never recovered after a trim

## Found by

An independent test of the core, on real processes.

## How it showed

A follower with a smaller disk than the others filled it to the last byte. After every event was trimmed, and after a
restart, it still applied nothing.

## Cause

One full follower stops no appends, so it spent its reserve on runs and log entries. It could not cut its log without
the runs of those windows, had no room for the runs, and so never reached the trim.

## Fix

The last 128 MiB are kept for the log. No copy of a sealed run above 1 MiB may take them. A node that has less leaves
new windows to its peers if those are an able majority, and steps in if they have not sealed one in 10 s. It lets go of
a sealed window once a majority offers its run, which lets its log be cut. It copies the runs when it has room.

That was not all. On a busy machine the follower stayed stuck with 200 MiB of log and 253 MiB free, though it had applied the trim.
A full server kept two used segments for its log to go on in, beside the active and the next one, and those alone held it below its
reserve. It now gives them back too, whenever that is enough to regain the reserve. If it is not, as when another program fills the disk, it keeps them.

## Cost

Events that are sealed meanwhile are on a majority only, and reads of them go to those nodes. Before, the full follower
did not have them either.

## Test

`TestAFullFollowerKeepsRoomForItsLogAndCatchesUpLater` and `TestFullNodesStillSealWhatTheOthersCannot` in
`internal/storage`, and `TestKeptSegmentsAreGivenBackOnlyIfThatIsEnough` in `internal/authority/wal`.
