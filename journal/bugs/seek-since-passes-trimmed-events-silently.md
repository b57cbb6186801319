# After `group seek --since`, a group passed deleted events with no error

## Found by

An independent test of the readers, on real processes.

## How it showed

Retention deleted the first events after the time, and their space was freed before the share's first page. The group
went on after them, with no error.

## Cause

The search for the time saw only events that still existed, and ended just before the first that was late enough. The
marks of the trimmed events lay before that place.

## Fix

The search ends just after the last event that is too early, so the feed meets every mark that may be of a later event.

A freed event has no label. That left [one case](seek-since-passes-a-trim-behind-a-clock-step.md), which has its own fix: a freed
event that was late enough lies before a kept event that is too early.

## Cost

If all the events just before the time are trimmed after the seek and freed before the first page, the group is told
that it missed them, though it may have wanted none.

## Test

`TestAGroupThatWasMovedToATimeIsToldOfFreedEvents` in `authority/replica`.
