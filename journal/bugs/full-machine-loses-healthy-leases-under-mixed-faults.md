# Healthy workers lose leases on a full machine under mixed faults

## Found by

[A comparison of the scenarios](../measurements/cost-of-version-6.md#with-the-machine-full) with release 0.5.0.

## How it showed

About one run of `thousand-nodes` in three cost healthy workers leases: 126 on d6609fce, later 51, and 105 on cff8dbc0. That is what one to three of the 40,000 hold. No answer was wrong.

## Cause

We had each client print its last tries and confirmations whenever it was suspended. No run with those traces lost a lease, so the cause is inferred from the near misses, which all looked alike.

A worker in a crowd made only three tries before its session ended, about 3 s apart, and each was one datagram. The doors were short of CPU, and the kernel dropped 59,000 to 78,000 datagrams in a run because their sockets were full.
The suspended workers had lost two tries, and the third got through. Among some 700,000 renewals, now and then all three are lost.

We had suspected `session.hears`, which refuses the renewals of a worker that gets no answers. None of the traces that we read had such a refusal.

## Fix

A crowd's tries were first put 2 s apart, with the third on the connection. The loss of 105 came after that. The pause between tries also grows by twice the last slow answer, so one answer of 0.7 s put them 3.3 s apart again.
A smaller copy of the scenario, with smaller sockets, showed just that. The pause is now at most half of the time for which the service still keeps the session, which gives five tries. It adds none while answers take under 5 s.

We meant to give the copies of renewals a socket of their own at each door. But they go to the servers first, whose sockets are not full, so we did not build it.

With these changes and [the excuses](../excuses.md), [ten runs in a row](../measurements/release-8.md#thousand-nodes) lost nothing. All had a quiet host, and the last loss was on a busy one, so the known issue stays for that case.

## Test

`TestACrowdsThirdTryTakesTheConnection` and `TestACrowdThatHasHadSlowAnswersGetsOverThreeLostTries` in internal/client/holder. The trial `full-machine-loses-healthy-leases-under-mixed-faults` runs the scenario.
