# A refused source went on by itself in Java, Python and TypeScript too

## Found by

An independent test of the four clients.

## How it showed

With a scripted source, each client was refused once, and then stored the items 3 and 4 of a history whose items 0 to 2 it had
never stored.

## Cause

They follow [the Go client's rules](refused-partition-goes-on-by-itself-once-the-scans-age-out.md).

## Fix

They have the same fix, at the same cost.

## Test

Three stories in `clients/conformance/testdata/sources.json`, which all four clients follow.
