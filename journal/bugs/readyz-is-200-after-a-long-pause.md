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

## Shorter pauses

A later test on virtual time, `TestAServerThatWakesFromAPauseIsNotReady`, still got 200 after a pause of 2.1 s on a slow clock: the barrier counted for 2 s, and the door noticed only 3 s.
A barrier now counts only if the server's beats have kept up with its clock since, to within 0.5 s. A barrier for every probe would need no clock, but three clients probe whenever
an answer is late, and would then wait behind apply.

## A pause that no clock shows

That still gave 200 until the links fell silent, as `TestAServerIsNotReadyAfterAPauseThatNoClockShows` showed. Only a message that is sent after the probe has come can rule it out. So a server now runs a barrier for each probe
on a connection that has shown no key, which is how load balancers, Kubernetes and operators come. It costs a round of heartbeats, and such a probe waits for apply.

A client's probe on its own connection, and gRPC's health check, still go by the last barrier, for the reason above. So do gateways and storage nodes, which go by their links. After a hidden pause, each of them has the inputs of a node that was cut off a moment ago.
