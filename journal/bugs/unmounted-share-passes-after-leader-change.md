# With the share not mounted, changes of leader made every server delete its run

## Found by

An independent test of upkeep.

## How it showed

Three servers each saw an empty mount point. After two changes of leader all had deleted the run, and the status said healthy. Once the share was mounted, the events could not be read.

## Cause

Each leader left its upload under its own mount point. A run has the same name and bytes everywhere, so a former leader found its private copy, and that counted as proof of a shared archive.

## Fix

A node proves sharing with a probe: it writes a tiny object with a random name, has a majority find it, and deletes it. It does so before and after an upload, before it drops a copy, before it calls an object lost, and before an erasure trusts a listing. So no run is written under a mount point any more. The probe is a valid run with no events that lies before every history, so a node of an earlier release can look for it with the call that it already has. The collector removes probes that a crash leaves. A probe that fails takes away the cluster's folder if it made it, since a server that is later left alone would trust that folder.

## Cost

A set of three writes and deletes about five tiny objects for each run, and one each second while the nodes do not share an archive. A versioned bucket keeps versions of them.

## Test

`TestNodesThatEachHaveTheirOwnMountPointKeepTheirRuns`, `TestAFailedProbeLeavesNoFolderUnderAMountPoint` and `TestAProbeThatIsLeftOverIsCollected` in `internal/storage`. The simulation starts nodes with no share in the runs that have `Misleads`.
