# A long absent server and one lost disk lost confirmed events

## Found by

An independent test of the core, on real processes.

## How it showed

Of three servers, C was down for over 1 GiB of log. It returned while B was down, took A's snapshot, and had yet to copy the unsealed events when A's disk was lost. A was refilled from C's next snapshot.
B returned with the last copy of those events, installed a snapshot, and dropped its log. The members never changed.

## Cause

The second of the two in [crash-while-growing-loses-events-with-no-bad-disk](crash-while-growing-loses-events-with-no-bad-disk.md): a snapshot replaced a log whose entries were not all sealed.

## Fix

The same. B now syncs those bundles to its bundle log first, and the others copy them from there.

## Cost

See there.

## Test

`TestASnapshotDoesNotReplaceTheLastCopy` in `testing/nodesim`, and the flaw `NO_RESCUE` in `models/logged.pml`.
