# A link that was too thin for the bytes cost more leases than in 0.7.0

## Found by

An independent test of [the pause for a client's own link](../own-link.md), before its release.

## How it showed

One machine's 250 Go workers, of 750 at one gateway, got 300 kbit/s for 10 s. In six such faults they lost 169 leases, against 91 with the client of 0.7.0. At 600 kbit/s neither lost any.

## Cause

We first suspected the window of appends that no longer halves at a loss. Putting it back changed nothing. We then took the new rules out in turn, with real processes on a busy machine.
Each figure is the leases that were lost in one run of three faults.

| The client | Lost |
| --- | --- |
| Today's | 75, 79, 54 |
| With the halving, and with no pause after a lost datagram | 71 |
| Without the sooner dial | 77 |
| Without the quicker renewals at a long pause | 84 |
| Without the patience, which is `Chooser.Queued` | 59, 42, 48 |
| Without both of those | 44 |
| Without any pause of its own | 64 |
| Without any pause or the sooner dial, and with the halving | 44 |
| That of 0.7.0 | 49 |
| With patience that costs no allowance | 53 |
| With no patience while a session is short of time | 49 |

The six runs with the whole patience lost 73 on average, and the seven without it 50, though single runs overlap. So the patience is the likely cause. It counts the client's own pause as a slow answer,
which spends the allowance, while renewals are hurried only from a pause of 200 ms on. In between, a client tries five renewals in a lease where it would have tried six, and makes fewer probes.
That is not proved, and may not be all of it: six later runs of today's client lost only 35 to 59, and three of 0.7.0 lost 12 to 42.

## Fix

The patience is what keeps dials off [a link that is short of packets](../own-link.md#what-it-gains), so it cannot just go. It now begins only at a pause of 200 ms, from which renewals are hurried too, so no pause costs a try.
Slow answers also [no longer space out the last tries](slow-answers-leave-too-few-renewals.md).

We had first tried ending it while a session is short of time, which is [a patch](../patches/no-patience-while-short-of-time.diff). These runs were side by side, a row at a time.

| Today's | With the patch | 0.7.0 |
| --- | --- | --- |
| 59, 50, 57 | 33, 33, 60 | |
| 55, 35, 42 | 35, 34, 45 | |
| | 50, 68, 40 | 22, 12, 42 |

Its gain is within the noise, and it does not close the gap, so we left it out. It hardly changed the simulation of a link that is short of packets. Patience that costs no allowance has had only one run.

We then thinned two machines of one cluster at once, five times in a run, of which one had the client of 0.7.0. The figures are lost leases. The rows before the last had patience at any pause.

| The other machine's client | 0.7.0 | That one |
| --- | --- | --- |
| Hurries at the end, with two copies | 77 | 107 |
| With one, and tries a second apart before that | 39, 88, 82 | 40, 112, 63 |
| The same, and holds appends back behind a late renewal | 81 | 92 |
| Today's, at nodes that [excuse silence](../excuses.md) | 0, 0 | 0, 0 |

So no variant clearly beat the old client. That no lease is lost at version 8 is the servers' doing, and about half of the workers are still suspended.

**At version 7 the gap is still there, and is a known issue.** At nodes of 0.7.0, an independent test of the fix lost 55, 52 and 46 leases with today's client, against 36, 24 and 39. We then made one run each there.

| Today's client | 0.7.0 | That one |
| --- | --- | --- |
| Without the hurry, or the dial to a server | 49 | 120 |
| Without the pause of its own, or that dial | 74 | 102 |
| Without all three | 82 | 109 |
| With no dial while its door takes over 0.5 s to answer a probe | 102 | 84 |

So the patience was not the whole cause. The handshakes of some 140 dials may fill much of that link, and the last row is the lead to follow. It is not safe as it stands, since a door that is slow and then silent would never be left.

## Cost

A link with a queue of only 15 ms gains less. In three seeds its p99 is 3.0 to 4.1 s, against 1.9 to 3.2 with patience at any pause, and about 7 in 0.7.0. Letting a short pause only keep the client on its path gave 2.8 to 3.7, and we left that out.

## Test

`TestAShortPauseForItsLinkCostsAClientNoRenewals` in `internal/client/holder`. `TestKnownBugALinkTooThinForTheBytesCostsLeasesBeforeUpgradeFinish` in `stormsim` shows the lost leases at version 7, but does not compare the two clients.
