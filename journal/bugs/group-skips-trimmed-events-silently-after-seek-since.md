# After `group seek --since`, a group passed over trimmed events with no error

## Found by

An independent check of clients' records against the promises, on real processes.

## How it showed

The group got events 51 to 80 and caught up, with nothing listed as missed.

## Cause

See [the same bug as the test of the readers found it](seek-since-passes-trimmed-events-silently.md).

## Fix

The search ends just after the last event that is too early.

## Cost

As in that entry.

## Test

`TestAGroupThatWasMovedToATimeIsToldOfFreedEvents` in `authority/replica`.
