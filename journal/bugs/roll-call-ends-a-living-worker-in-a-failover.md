# A roll call took a living worker for dead during a failover

## Found by

An independent trial, which called the roll of living workers in all four languages and paused the leader just before or after. It was never released.

## How it showed

Four of twelve workers lost their sessions, with most of their lease left. None did when the leader was killed.

## Cause

Service time goes on as soon as there is a new leader. A worker at the old one's door needs longer than 0.2 s to notice the silence, and if it is idle, nearly 4 s.

## Fix

If service time has had a gap since the session's last renewal, the call lasts until 5 s after that gap. The state already knew the last gap, which is a new leader,
a leader's pause of 250 ms, or a grace. In the same trial, none of 32 workers then lost its session.

## Cost

Such a takeover waits up to 5 s. A worker whose door falls silent while the leader is well still [cannot be told from a dead one](../takeover.md#a-clone-of-a-vms-memory).

## Test

`TestARollCallWaitsForAWorkerThatAFailoverMayHaveCutOff`.
