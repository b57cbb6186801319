# Only one server logged `group resize` and the `set` commands

## Found by

An independent test of upgrades and certificates, on real processes.

## How it showed

The followers applied these commands and logged nothing, so the record of whose key gave them was lost with the leader's machine.

## Cause

The leader commits each as a command of another kind, and apply reported only the kinds that clients send.

## Fix

Apply reports those two kinds as well, and a resize is logged without its positions. The leader logs both the request and the entry.

## Test

`TestResizesAndChangesOfSetsAreReportedWithTheirKey` in `internal/authority/state`.
