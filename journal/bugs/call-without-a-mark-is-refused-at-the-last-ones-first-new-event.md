# A call without a mark was refused at the last one's first new event

## Found by

An independent test of [the fix for retries that began with repeats](retry-without-a-mark-is-refused-if-it-began-with-repeats.md). No release had it.

## How it showed

After the calls 21 to 25 and 21 to 30 over HTTP, one from 25 or 26 without a mark got a conflict at version 8. Release 0.7.0 took it. Nothing was lost or stored twice.

## Cause

The inbox remembered one earlier running checksum. Release 0.7.0 kept it for the last call's first new event, and the earlier fix moved it to the call's start. A caller can stand at either: at the start if it has had no answer,
and at the first new event if it has had the answer to the call before.

## Fix

The rule is that **a call which stores events leaves a checkpoint at each of its three bounds:** its start, its first new event and its end. A checkpoint is a number, the running checksum there and the checksum of the event before.
`inbox.In`, `Skip`, `Compared` and `CheckStarts` go over the checkpoints, where each had a case for the last publish. So version 8 takes every call that 0.7.0 takes, and also the same call again, with or without more events.
The start is noted for a call with a mark too, if it could have come without one, so its retry may have lost the mark.

A checkpoint is never made at a number that a replay may have passed uncompared: the start was a checkpoint before, or the event before one, or lies in the opening.

No bounded state takes every call with the right events. A caller that gives up on any number of calls from one start, and then acts on a late answer to one of the first, would need a checkpoint for each. It is still refused, as in 0.7.0, and told where to go on.
The manual allows only one call at a time.

## Cost

A producer's record grows from 80 to 104 bytes, and by 3 bytes in a snapshot of version 8, or by about 18 if its last call had repeats.

## Test

`TestEveryHonestCallWithoutAMarkPassesAndNoOtherEventIsConfirmed` in internal/door/web runs seeded honest and dishonest callers against the door's code and the state machine, with publishes that are applied twice.
It fails without the fix, and also if replays are not compared at the new checkpoint. `TestACallWithoutAMarkMayRepeatOnlyTheNewPartOfTheLast` in internal/testing/operations has the first case on a real server.
