# `/readyz` gave 200 on a server that woke from a long pause

## Found by

An independent test of recorded requests under faults.

## How it showed

A follower was paused and cut off for 8 s while events were stored. It said that it was ready as it woke.

## Cause

Silence was counted in beats, which stop with the process.

## Fix

A door notices a gap of 3 s between beats on the clock that counts suspension, and is then not ready for ten beats.
A server is ready only if a read barrier that began in the last 2 s has passed, and a probe runs one if need be.

## Cost

A probe of a server may cost one round of heartbeats every 2 s, and may wait up to 0.9 s. A node is not ready for a second after a pause.

## Test

`TestADoorDistrustsItsLinksAfterALongPause` and `TestAServerIsNotReadyOnWhatItHeardBeforeAPause`. The audit's `unequal-copies` fault resumes its paused nodes again, where it had killed them.
