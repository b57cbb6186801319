# A widened rule deleted unread events with no `--force`

## Found by

An independent test of inboxes, states and retention.

## How it showed

The rule for `scans` was set again as `scans*`, and deleted all 100 unread events of a group in `scans-hr/`.

## Cause

The guard compared the two rules' ages, and not the streams that they match.

## Fix

The guard runs the sweep with the new rules and commits nothing, as [the design](../what-readers-need.md) says. It compares each stream's old rule with its new one.

## Cost

A change of a rule costs one sweep of the streams that have unread events.

## Test

`TestTheServiceRefusesWhatWouldPassAReader` in `internal/testing/nodesim`.
