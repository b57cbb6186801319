# A power cut took the last commits from the records

## Found by

A review of the manual's caveats.

## How it showed

A command was confirmed. All servers lost power just afterward, and came back with data folders from just before it. The records had not gone back, and yet the cluster went on without that command.

## Cause

The record's copy of the witness was synced in the background, every 100 ms.

## Fix

A server syncs that copy after each write of its log, and acknowledges the write only then. The two syncs cannot overlap, since after an ordinary power cut a record that
is ahead of its log would look like lost writes.

A server stops waiting for a record that has failed, or has hung for 5 s, until a write of it succeeds in time. The status is degraded for all of that time. Waiting for ever would let one
hung share of home folders stop every server.

## Cost

Each commit waits for two syncs in a row. `scenarios/small.toml` ran without its fault, with all three servers' logs and records on one disk that other work kept busy. The median wait of
an append was 6.3 and 4.3 ms before, and 9.5 and 10.5 ms after. The 99th percentile was 18 and 22 ms before, and 24 and 26 ms after. The CPU for an event did not change.
A slow disk under the record now makes its server slow.

## Test

`TestTheRecordsKnowOfACommitAsSoonAsItIsConfirmed` in `internal/testing/nodesim`, which failed before, and `TestServersGoOnWhileAllTheirRecordsHang`.
