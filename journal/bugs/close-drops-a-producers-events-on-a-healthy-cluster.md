# A close gave up on events while the cluster was storing them

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A key could write 100 KB a second, and its producer had 3.6 MB. The close failed after 10 s.

## Cause

It waited one lease time in all, or 5 s in Go.

## Fix

The time starts again whenever events are confirmed, and calls are sized so that this happens often enough. [The
design](../taken-events.md) has the reasons.

## Test

`ACloseWaitsWhileEventsAreStored` and `ACloseGivesUpWithoutProgress` in clients/conformance, for all four clients.
