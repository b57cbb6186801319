# Service time, grace and deaf sessions

## Problem

The state machine must end a session no sooner than its holder stops, alike on every server, and soon:
`paused-holders` allows 12 s for a 10 s lease. Yet `service-stalls` cuts the whole fleet off for 15 s and
allows no loss. The arithmetic is in `docs/guarantees.md`. These are the choices around it.

## What counts time

| Option | Why not |
| --- | --- |
| The leader's wall time in each entry | One step ends every lease. |
| The leader's own timers, which propose expiries | A new leader must restart them, and a paused one wakes and expires everyone. |
| **Capped ticks in the log** | Chosen. Expiry is a function of the log. Twenty small entries a second. |

Two margins are needed, and the random histories fail with either one planted out: the holder's
T(1−ρ), and the service's extra cap for the tick that straddles a renewal. The result is 11.25 s, which leaves
0.75 s of the scenario's 12 for dealing.

Sessions sit in one heap, keyed by the next thing due: overdue, the deadline, or a shard's timer. A wheel
would be quicker for a renewal, but a heap with a total order can be rebuilt from a snapshot and pops in the
same order. One entry handles at most 512 sessions, since a late expiry is safe.

## Repeated renewals

The design confirms a repeated renewal without extending it. That is safe only if the client counts
from its *first* send, and a client in another language that retries and counts from the retry would break
promise 5. So each confirmation says how long is left, converted to the holder's worst clock: 9,000 ms when
fresh, 4,500 ms after 5.5 s. It is then safe from any send of that copy.

A renewal that is refused as deaf must not raise the session's highest number. Otherwise its copy would count as
"repeated" and be confirmed.

## Deaf sessions

"`heard` has not risen for a lease" also describes a worker that lost one reply and was then silent for 10 s,
which should live. So deafness adds up over renewals that show no progress, each gap counting for T/2 at most.
With a renewal each 3 s, a deaf worker's session ends at 20.25 s (`testdata/stories/deaf.txt`). A refused
renewal still gets a reply, with a hold of 0, and hearing that reply lets the worker recover.

## Grace

Overdue means T/2 without a renewal. If the fleet renews each T/3 and is cut off, 90% are overdue after about
4.7 s, when the oldest session is 8 s old. That leaves about 3 s of service time. The first tenth of the fleet to
return would start time again and leave the rest only those 3 s, so time stays still for 3 s more. In
`TestFleetCutOffLosesNothing` workers return over 4 s and nothing is lost. With 85% dead there is no grace and
no delay.

Those 3 s also followed when the silence ended only because new workers had come, as after a site's power cut. From version 7 they follow only a renewal of an overdue session. Once new workers are a tenth of
all, the dead sessions then end after 6.5 s in place of 9.5 s (`TestNewWorkersEndAGraceAtOnce`). What is left is the rest of their leases. We did not let a single new worker end the grace,
since one outside a partition would then cost the whole fleet its leases.

The price: a fleet of 100 or more that really dies all at once is taken over up to 30 s late.

## Clock rates

A worker's clock is compared with service time over windows of 10 s. Service time loses stalls, which
would make every clock look fast after one. So a window is dropped if it holds a capped tick, a new term or
grace. Rates within 2% never count as odd, because a 50 ms tick and the network blur a window that short.
