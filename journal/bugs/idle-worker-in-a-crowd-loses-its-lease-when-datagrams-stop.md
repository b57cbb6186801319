# An idle worker in a crowd lost its lease when its datagrams stopped counting

## Found by

An independent test of the unreleased client, with 1,200 workers and real nodes, and then on virtual time.

## How it showed

| Fault | Real processes | Virtual time, of 40 sessions |
| --- | --- | --- |
| A gateway dies, and then UDP is blocked | 14 workers did not dial for 18 s | 38 were suspended for 7 s or more |
| A gateway is paused, and UDP is blocked | Not tried | All 40 were |
| A running gateway's certificate is revoked | 5 leases were lost | 24 were suspended for up to 1.3 s |

Sound doors would have taken a connection throughout.

## Cause

A crowd dials only once its search for a path has failed a few times. The allowance pays for that search, only answers refill it, and each unpaid try doubles the next wait. So with no answer at all, the search outlasted the lease.

The workers of a revoked gateway knew that it had no leader, and that their pass was outdated. But their connection counted as well until a renewal had been late on it too, and they sent theirs by datagram for two more seconds.

## Fix

- Datagrams no longer suffice once a session is short of time and no door has sent one since its renewal was due. A patient client waits up to a fifth of its lease longer.
- A standby's prompt answer pays for its second probe. A patient client had waited 2.5 s for that, with a connection in hand.
- A notice that a client cannot mend by an exchange makes it leave a door that has no leader, since the notice's sender has one.

Two first tries failed. Sparing clients whose answers had been slow left one of 1,200 stuck, since only answers wear that estimate down. Counting the session as expiring also hurried the crowd's dials, which an earlier test rightly forbids.

## Test

`TestAnIdleWorkerInACrowdKeepsItsLeaseWhenDatagramsStopCounting` and `TestAPatientWorkerInACrowdDialsWhenItsDoorDiesAndUDPIsBlocked` in `internal/client/driver`. Both failed without the fix.
