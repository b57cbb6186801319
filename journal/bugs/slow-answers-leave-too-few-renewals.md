# Slow answers left a worker too few tries to keep its lease

## Found by

Two tests on virtual time, of the driver and of the holder.

## How it showed

After one slow answer, a Go worker in a crowd sent five packets to renew in a whole lease. With answers of 0.5 s, a stuck door and 30% of loss each way, 669 of 1,000 sessions ended within a minute.

## Cause

A slow answer was taken for an overload, in which [more tries do harm](../one-rule-for-renewals.md). That is only a guess, and it held until the lease had ended.

## Fix

From the last tenth of the hold on, until the service would end the session, a worker tries three times a second, by both routes. It stays patient only for a known cause: a door has given a pause, asked for fewer
renewals or missed its leader within two lease times, or the process is short of CPU. The other clients renew on a connection, where TCP repeats what is lost.

| The hurry begins | Sessions of 1,000 that ended | Thousands of suspensions when 32,000 newcomers join as many workers, in the four seeds of six that have any |
| --- | --- | --- |
| Never | 669 | 11, 9, 11, 7 |
| 1 s before the hold ends, whatever the doors have said, and the routes take turns | | 24, 5, 16, 28 |
| The same, but not after a door's word | | 13, 8, 11, 10 |
| 2 s before, and the routes take turns | 56 | |
| 2 s before, by both routes | 1 | 30, 8, 16, 26 |
| 1 s before, by both routes, with two copies | 0 | 14, 8, 36, 14 |
| **1 s before, by both routes** | 5 | |

Two copies also cost more leases on [a link that is too thin](link-too-thin-for-the-bytes-costs-more-leases.md), which they help to fill. Holding appends back from a renewal's second try on gained nothing there.
Tries a second apart from the first late one on gained no session here, and let slow answers add to the load.

## Cost

An overload whose word has not reached a worker gets up to 18 more packets from it. Such a collapse is somewhat deeper in the simulation. Chance can still take every try.

## Test

`TestACrowdTriesEnoughRenewalsAfterOneSlowAnswer` in `holder`, and `TestACrowdWithSlowAnswersKeepsItsLeasesThoughDatagramsAreLost` in `driver`.
