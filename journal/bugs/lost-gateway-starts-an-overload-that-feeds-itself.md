# After a gateway died, late renewals kept the nodes overloaded

## Found by

An independent test of overload.

## How it showed

Three servers and four gateways shared one core, which 9,000 workers with TLS kept over 90% busy. One gateway was killed for 5 s. In the worse of two runs the rate stayed under half for 30 of the next 35 s, and a dead worker's shard had not moved after 40 s. In the other it moved after 24.5 s.

## Cause

However slow the answers, each session sent a datagram at least every fifth of its lease. That made 5,100 a second beside 3,100 renewals, nearly all from clients whose door still answered. [Service time slowed too](load-slows-service-time-and-takeovers.md).

## Fix

A copy helps only if some door is quick. After two copies that bring no prompt confirmation, a client whose own door still answers sends only one in each lease time. A client with no connection, or a silent door, or its own backlog, sends as many as before.

In three runs the rate then never fell under half after the first 10 s, and the shard moved after 13 to 18 s.

**This raises the load at which the collapse begins, and does not remove it.** With 11,500 to 12,000 workers the calm load nearly fills the core, and most runs still collapsed. Answers then take over 8 s, clients take every door for failed, and they begin 3,000 handshakes a second, of which almost none ends in a move. Those took about 40% of the doors' CPU. Four more changes were tried there, with one or two runs each. None cured it, and none was kept:

- No probes while late answers keep coming, and copies up to a third of a lease apart.
- No haste after two verdicts that the door outlived. Starved doors then said that they had no leader, and their clients searched for that reason.
- With that, a door that drops abandoned connections as it accepts them, and accepts more slowly while its goroutines wait. Handshakes fell to 500 a second, but 3,000 probes a second kept the overload going.
- Neither probes nor haste after two late renewals in a row. The delay outran what clients could learn.

The next thing to try is the third together with the first. Slower accepts need a test at full size, since they could delay a fleet's failover.

## Cost

If the first two copies are lost, and the client's door is slow but answers, the next copy waits until that door counts as silent or stuck, or for a lease time.

## Test

`TestCopiesThatDoNotHelpAnOverloadedServiceAlmostStop` in `internal/client/holder`.
