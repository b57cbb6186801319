# Upgrading a cluster of format version 1

## The choice

Version 1 kept events in the Raft log and cut runs by a rule of the store's. Storage sets keep a ledger in the state. An upgrade could convert the files,
with a tool or at the first start, or it could convert nothing. A conversion needs its own crash safety, room for a second copy, and time in proportion to the history.

Nothing is converted. An old entry is a bundle that rides with its heads, the state machine cuts old entries where the old store did, and old runs stay as they are.
The first new entry ends the last old window. So the only new steps are ordinary ones: sorting a window and sealing it. The price is that all nodes must
stop first, since the two versions do not talk, and that there is no way back.

## How it was checked

`internal/server/testdata/v1` is a small cluster that commit 59b2783 made. Its servers have different snapshots, runs and log ends.
The tests start it, read each server's own copy, and compare the servers. They then stop its disks after each of the first 64 changes, cut the power or
kill the processes, and do the same. None of that found a fault.

The fixture's cuts come from backups, since a cut by size takes 64 MiB. So the upgrade also ran once at real size, on a busy machine:

| | |
| --- | --- |
| Before | The programs of 59b2783, 5.4 million events of 200 bytes in 18 windows, 16 of which two servers had merged and one had not |
| The stop | One server killed and two stopped, under load. One was killed again just after the upgrade |
| The client | That of 59b2783, with 200 leases and a feed, never restarted |
| Longest wait for an append | 1.7 s |
| Leases lost | 0 |
| Afterward | All 6.9 million events read back and fed in order. The old `status`, `verify` and `trim` work, and the servers agree |

The tests of 59b2783's command line and Python example were also run against today's program. Two failed, on exact text: `pool describe --json` has
a new field, and one refusal says "node" for "server". Every old flag and variable is still there, and `buf breaking` finds nothing.
Of its tests of backups and metrics, nine failed. Where an edit could get a test past its first failure, it was run again to see what lay behind:

| Tests | Why they fail | Outcome |
| --- | --- | --- |
| Bare folders | A refusal said "node" for "server", which gained nothing | It says "server" again |
| A secured cluster; restoring again | A restore revokes the keys, and asks for `--above` where it could repeat a token | Meant. The first passes with `--keep-keys all` |
| Backups while servers fail; a damaged backup; a later run | Backups and runs have version 2, which the old program cannot read | Meant. The last two pass with the versions raised |
| A damaged run; metrics that follow what happens | Their clusters are founded in version 1, so the upgrade's cut makes one more run, with no events. The first test damaged that one | The first passes on the run that has the events. The second passes with two runs, though once, at a load average of 1,100, the leader changed under it |
| Every named metric | It wants no metric that the old manual lacks | Meant. Only the two of bundle copies are gone |

## What is not covered

A vouch during the upgrade is tested with one disk left. [What remains](replaced/abandoned-runs.md#with-storage-sets) concerns several that each lost the end of their log.

## The format versions of the two releases

| Format | 59b2783 | 3835a9c |
| --- | --- | --- |
| Log entries | 1 | 2 |
| The state in a snapshot | 1 | 2 |
| The membership record in the log | 1 | 2 |
| Runs | 1 | 2 |
| Feed positions | 1 | 2 |
| Backups | 1 | 2 |
| Data folders, log segments, snapshot files, the witness | 1 | 1 |
| The bundle log, the table of incarnations, the list of a restored folder's files | none | 1 |
| The protocol between nodes | 1 | 2 |
| The protocol between clients and doors | 1 | 1 |
| Renewal datagrams | none | 1 |
