# A replay with the look-up's mark confirmed events that differed

## Found by

An independent test of the fixes to the clients.

## How it showed

An inbox had 40 events in two publishes. A second source, whose numbers 17 to 20 differed, replayed in two calls, and passed the mark of its opening look-up with both. The second answer had `uncompared` false,
and number 41 was stored. The same happened when the last call had neither `replay` nor a mark.

## Cause

The [earlier fix](replay-without-marks-confirms-events-that-differ.md) refused only marks that were behind the call. The second call was the same as the first of a sender that starts at the last publish, which is lent the inbox's running checksum.

## Fix

Such a sender can start at only three numbers beyond the opening: the last publish, the event before it, and the latest event. A door now compares a replay whenever a call reaches one of them, so the first call gets the conflict,
and nothing uncompared lies before a call that could pass for a start. The rule is `inbox.CheckStarts`.

The inbox has no running checksum before the two single events. But the difference between the one after such an event and the sender's own must be that event's term, and a term can be turned back into the event's checksum. That compares 32 bits, as for any single event.

| Other option | Against it |
| --- | --- |
| Refuse a mark of another number | The Java, Python and TypeScript clients of 0.7.0 send one when they open with `first`. A call with no mark would still pass |
| Have the door remember the replays that are under way | The next call may come to another door |
| Say that such a call begins a new replay | It only weakens the promise |

A caller that passes the mark which another source got for that very number claims that source's events as its own, and no door can tell. The call's own events are still compared.

## Cost

The up to three calls of a replay that reach those numbers have some of their events hashed again. A call with no repeats pays nothing.

A replay that differs may now stop sooner, and a close does not repeat a failure that a call has reported. The conformance rule `NoUpgradeConfirmsARepeatThatIsNotCompared` failed for that reason, since its close relied on a replay
that ended at the last publish and stayed uncompared. It gained a replay that ends one event later, and kept all its checks.

## Test

`TestAReplayConfirmsNoOtherEventWhateverMarksItPasses` in internal/door/web, and `TestADoorConfirmsOnlyRepeatsThatItHasCompared` in internal/testing/operations.
