# Monitoring

## A stall made true clocks look fast

The rate meter already dropped any window in which service time had stood still. But the next window began with
the first renewal after the stall, which is exactly one that had waited it out, and so carried an old reading.
With six true clocks and a server paused for 2 s, three read 13%, 14% and 18% fast: past the drift bound, which pages.

Now no window starts within a second of a gap. A window can also *end* in a stall, when the leader's disk is stuck and
renewals enter the log before the tick that reports it; that reading is dropped at the next renewal. The same
experiment then read no clock as odd, with a mean of 0.998. `TestAStallMakesNoTrueClockLookOdd` tries both kinds of stall at every moment.

This was found by a wrong guess. A test saw a true clock as odd, and a stall was suspected and shown. That test's real
fault was to pass the shim a rate where it takes a rate error.

The leader looked for odd clocks every 30 s, and could miss a reading, which lasts ten. It now looks each second, and
is quiet for a minute after a warning.

## Delay made true clocks look odd

A renewal that waited 0.8 s on its way, in an overload, skewed a 10 s window by 8%. With made-up delays of up to 7 s, true clocks
read from 0.49 to 1.69. The service cannot see a delay, but it can bound it: a renewal that has heard the one before was sent after
that was applied. Only such renewals are now read, and a window that looks odd stays open until the clock has gained or lost more
than that bound. `TestDelayMakesNoTrueClockLookOdd` has seven shapes of delay, and all failed before.

The price is time. A clock that is 9% off shows after four to six leases, where it took 10 s. With leases of an hour, that is hours.

| Rejected | Why |
| --- | --- |
| Two odd windows in a row | A backlog that grows steadily makes several |
| The worker reports each renewal's round trip | Exact and quick, but the session's record would need another field |

## Replicated counters

Totals such as `events_total` are part of the state, so they are equal on all servers and survive restarts. But a restarted
server goes back to its snapshot's values, and `rate()` reads that as a reset followed by the whole total. Rules and dashboard
take the difference of the servers' maximum instead; the unit test of `DriftproofFencedAppends` has a server that keeps restarting.

## What is checked

A test scrapes a live server, and fails if the rules, the dashboard or the docs name a metric that it lacks, or if
the docs leave one out. Another has a real Prometheus scrape a secured cluster with the shipped config, requires a
result from every query of the dashboard, and sees alerts become pending as servers are killed. Nothing has rendered the dashboard.

The status page is driven through chromedriver's HTTP protocol, which takes about 60 lines and adds no module to `go.mod`.
Reading it for those tests showed that a dead door left old figures looking live, that a failed request for the hottest
shards hid the reasons why the cluster was down, and that cursors were shown in base64.

## How a clock's rate is measured

A clock's rate is its speed against service time, measured from the worker's renewals over ten seconds or more.
It is 1 when the two are in step, and also until it is first measured. Time around an election or a stall of the leader is left out.

Delayed renewals make a rate less exact, but never make a correct clock count as odd. A clock counts as odd only once it has lost more than the time
between two renewals, or gained more than half a lease. With 10 s leases, one that is 9% off shows after about a minute.
