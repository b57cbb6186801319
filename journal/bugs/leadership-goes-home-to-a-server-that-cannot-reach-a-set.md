# The leadership went home to a server that could not reach a set

## Found by

An independent test of the zones and their links, on real processes.

## How it showed

A follower had been cut off from a set for 20 s, with a healthy status. `leader prefer` moved the lead to it, and the set took no
append for 4 s.

## Cause

An idle connection to a storage node counted as sound.

## Fix

A door probes each such connection after a second of idleness, and does not count one that leaves the probe unanswered for 0.8 s.
The probe is an empty bundle for a set that cannot exist, which a node of any release refuses without using its disk.

## Cost

One small frame a second each way on each idle link. An idle door that is cut off from a set now makes the cluster degraded.

## Test

`TestNeitherReadsNorTheLeadGoToAServerThatCannotReachASet` in `internal/testing/nodesim`.
