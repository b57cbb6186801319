# Carrying leases over a failover, or granting them all again

## Problem

A new leader must not give a shard to one worker while another still believes in its lease. The classic
answer is to keep no lease state: wait out the longest lease, then grant afresh. That needs no renewals in
the log and no service time. Ours keeps sessions, grants and service time in the log, at the price of a log entry
for each batch of renewals and a tick every 50 ms. We wanted to know what that price buys.

## Both, measured

Commit bb9db84 is the classic design, as far as users can tell: when a new term begins every session is
void, each shard waits out its old lease, and the workers open new sessions and are dealt shards again. It is
generous to that design, since each shard waits only for its own lease and not for the longest.

Both ran 40,000 workers on 20 shared connections, 2 million shards, 10 s leases and 500,000 events/s, with the
leader killed once. One run each, on 32 cores of which 6 had other work.

| | Carried over | Granted again |
| --- | --- | --- |
| Longest time with no append confirmed | 104 ms | 7,564 ms |
| Longest wait of an event | 164 ms | 12,339 ms |
| Wait, p99 over the 25 s | 8.2 ms | 10,813 ms |
| Grants after the failover | 0 | 2,000,000 |
| Appends fenced, which then had to be settled | 0 | 98,921 |
| Promises broken | none | none |

The 2 million grants are not what hurts: at a cold start they take about 3 s, joins included. The wait for the old
leases is, and no tuning removes it. Every handler would also restart, and lose whatever it had cached.

## Wrong turns

Two earlier tries at the variant (19a0df4, ba4ecc2) changed nothing, and the run said so by passing. The
second showed a real slip: the server did not give Raft's own empty entries to the state machine, though the
simulation did. They only feed the meter of workers' clock rates, so no answer was wrong.

Of the 104 ms, an election takes about 10. At 10,000 events/s the whole gap was 14 to 31 ms. We take the rest to
be the kernel tearing down a process of 1.3 GB before it closes its sockets, but did not confirm that.
