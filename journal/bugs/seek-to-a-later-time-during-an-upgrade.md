# During an upgrade, a group that was moved to a time still to come got earlier events

## Found by

A review of the known issues.

## How it showed

In a test of one server before version 4, and also just after it, a group got an event that was labelled an hour before its time.

## Cause

A server of b4c77bc takes such a time for the present. A newer one that had noted no label asked its own wall clock whether the time
had come, and that clock may be ahead of the leader's.

## Fix

Before version 4, a door refuses a time that lies ahead of its clock. A share now waits for an event that is late enough, whatever any
clock says. The clock had served only to have the share meet the marks of trimmed events, and it is [told of those while it
waits](seek-since-passes-a-trim-behind-a-clock-step.md).

A server of b4c77bc still begins at once if the seek came through a door of that release, or through one whose clock is ahead. No
change to later releases can alter what it answers. The case ended, and the refusal went, when the program [stopped running beside that release](../opening-and-serving.md).

## Cost

None now.

## Test

`TestAReadersClockDoesNotSayThatAGroupsTimeHasCome` in `authority/replica`.
