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
Of its tests of backups and metrics, eight failed and one hung. They expect the old backup and run formats, the old rules of a restore, the old list of
metrics and count of runs, or a damaged run that nothing repairs.

## What is not covered

Runs of version 1 do not say where their parts met. If a server is vouched for during the upgrade, with a log that ends inside a merged run, that run is set
aside whole, and its start must come from a peer. So upgrade a cluster that is healthy.
