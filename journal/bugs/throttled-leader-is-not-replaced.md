# Under light load, a leader that was short of CPU was never replaced

## Found by

An independent test of consensus.

## How it showed

A leader ran for 10 ms in every 50, as under a CPU quota. Appends took five times as long, and it still led after 20 s.

## Cause

Between the leader's bursts a follower slept through ticks, and replayed them at its next input. A probe from such a tick
had a past time, so the follower's own sleep was added to the answers of both peers, and neither stood out.

## Fix

A replayed tick sends no probe.

We first stamped such a probe with the time at which it left. The leader then stayed in two of three runs. Our explanation is
that a tick is replayed when a message has just come, so the probe finds the leader awake.

## Cost

None.

## Test

`TestASkippedTickSendsNoProbe`.
