# After `group seek --since`, a trim was passed in silence if a clock had stepped back

## Found by

A review of the known issues.

## How it showed

In a test of one server, an event was labelled with the group's time, the clock stepped back, and another stream got an
event that was too early. The first was trimmed and freed after the seek. The group began after the second, with no error.

On real processes under load, with nodes killed and paused and clocks stepping by up to 0.9 s, 11 of 15 seeks that were aimed at such
a step lost events in silence. After the fix none of 14 did.

## Cause

The search begins after the last kept event that is too early, and a freed event has no label. The state's stretches of labels
rule this out only for a step of over a second, from version 4 on.

## Fix

The search knows how far even the freed events were too early. If anything has been trimmed since the seek, it reads the log
from there to its result again, for the marks of the streams that were trimmed since (`query/feeddoubt.go`). Each share lists those as
missed before it begins. A list that does not fit in a page goes on in the next, from a stream's id in the seek's marker.

The survey of earlier labels does not see freed events either. So the state notes the index of the survey's last step, and a seek from
before then trusts none of it.

Beginning before the marks was the other way, but the group would then get events from before its time.

## Cost

One more number in the snapshot of version 4. A share can be told of events that were in fact too early, and then stops until `group skip
--trimmed`. In version 4 those lie within the clock's step of the time. Until the survey has ended they may be any freed events of a stream
that is trimmed between the seek and the first page, and the search then reads the earlier events twice.

## Test

`TestAGroupIsToldOfAFreedEventFromBeforeTheClockSteppedBack` and `TestAGroupIsToldOfMoreFreedEventsThanAPageCanName` in `authority/replica`.
