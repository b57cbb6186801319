# A trim hung at a door whose clock was frozen, beside a server that had just gone silent

## Found by

A trial of a suspicion that the journal had recorded.

## How it showed

The trim was applied within a second, and answered only when the paused server woke.

## Cause

The door gave each server a second to catch up, and counted that on its own clock. The revoke of a key did the same, and also slept on that clock between its tries.

## Fix

Both count on `clock.Steady`.

Having `clock.WithTimeout` do so for all of its 79 callers would end the whole kind. It is not done, since the tests that drive those limits by a manual clock would then wait in real time.

## Cost

None.

## Test

`TestADoorWithAFrozenClockAnswersATrimBesideASilentServer` in `internal/testing/nodesim`.
