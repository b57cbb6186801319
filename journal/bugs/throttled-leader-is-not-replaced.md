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

**That was half of it.** The trial still failed beside other work. We guessed that slower peers had raised the threshold, and
logged every period of six runs on a busy machine. The peers took 1 ms as before. But in a third of the periods the leader seemed to
answer in 0 to 2 ms, and each such period counted against its being slow. A round waits for eight entries, entries come only while
the leader runs, and the probe left at the next tick. So it often found the leader still awake, and at this load a period has
only one or two probes.

A round now waits up to 50 ms more once it has its entries, in steps of the golden ratio. Under load, rounds are as frequent as before.

| Seconds from the throttling to the handover | Before | With the wait |
| --- | --- | --- |
| Separate runs, under varying load | 2.6 to 16.5, and over 5 in five of twelve | 2.4 to 3.5, in eight |
| Side by side, at a load of 89 on 32 cores | 3.2 to 11.2, and over 5 in four of eight | 2.8 to 6.8, and over 5 in one of eight |

Averaging over several periods would also have hidden the lucky probes, but one long pause would then make a sound server slow.

## Cost

None.

## Test

`TestASkippedTickSendsNoProbe` and `TestALeaderThatRunsInBurstsHandsOver`. Without the wait, the second fails in each of its ten phases.
