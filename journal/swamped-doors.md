# A door that is short of CPU

## Problem

`thousand-nodes` fills the machine, and passed or failed with the host's mood. On a slow day, the death of one gateway took the rate from 200,000 events/s to under 20,000 for five seconds, and
takeovers to 15 to 21 s, against a bound of 13. One run lost 51 healthy leases. A machine that is a fifth short should lose a fifth, and not nine tenths.

## Wrong guesses

- **A regression.** The older aa71759 passed between two failures of the newer code. Twenty minutes later it collapsed in the same way. The host's speed drifts by a third with no steal time to show it,
  so we now compress for 0.7 s before and after each run, and compare only runs with a like score.
- **"The machine is just full".** That had been our verdict after a look that found no storm of dials. There was one, of 12,000 to 22,000 a second.
- **So it is the dials.** With clients that never leave a slow door, the rate still fell to 7,000 and 34,000.

## What it was

Each gateway logged its queues once a second. It had up to 290 full bundles waiting and as few as 5 on their way, far below its allowance. So the one goroutine that packs and sends was not getting to run.

It shared a mutex with 13,000 readers. Once a Go mutex has kept someone waiting for a millisecond, it serves strictly in order. The packer takes it three times for each bundle, and the reader of
answers twice, and each time they joined the end of a queue of thousands. The longer that took, the more readers queued.

| Option | |
| --- | --- |
| Take the lock once for each bundle | Still a whole queue for each bundle |
| A lane for each core | More and smaller bundles for the leader, and order across lanes to think about |
| **The crowd queues at an outer lock** (6c6a243) | Those who serve everybody wait for one reader at most. With no contention it costs nothing |

The outer lock is let go last. Go hands a starved mutex over by yielding, and a reader that did so while it held the inner one would bring the wait back.

That left the dials. With every door slow, each client fled to another, whose own clients were fleeing to the first. A process now keeps away from a door that its other clients are leaving (2a1e22d).

## Figures

The first 32 s of the file, on a host too slow for it. The gateway dies at 25 s.

| Code | Confirmed in seconds 26 to 30, thousands a second, for each run | Dials by clients that fled |
| --- | --- | --- |
| Before | 44, 25, 10 | over 41,000 in the one run counted |
| aa71759 | 216, 32 | |
| The outer lock | 80, 137, 19, 140 | 322,148 in the third, and 7,244 in the fourth |
| And no trading of doors | 86, 105, 118, 156 | 11,243 and 5,054 in the last two |

In `harborline` on that host, the p99 was 251 and 351 ms, against 342 and 893. On another VM, in runs of 10 s in turn:

| p99, ms | 09c54ed | With both changes |
| --- | --- | --- |
| `harborline` | 406, 123, 140 | 139, 104, 93 |
| `triple` | 9,961, 18.5, 29 | 20, 13, 13 |

The host was much busier for the first run of 09c54ed than for the rest. The whole of `thousand-nodes` still misses its bounds on a busy host.

## Left

The rate still dips, since there is no CPU to be had. Probes are then a third as many as appends, and requests triple. One probe for each process and door would save most of the first.
