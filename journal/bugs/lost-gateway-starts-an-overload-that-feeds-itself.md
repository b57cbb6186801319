# After a gateway died, late renewals kept the nodes overloaded

## Found by

An independent test of overload.

## How it showed

Three servers and four gateways shared one core, which 9,000 workers with TLS kept over 90% busy. One gateway was killed for 5 s. In the worse of two runs the rate stayed under half for 30 of the next 35 s, and a dead worker's shard had not moved after 40 s. In the other it moved after 24.5 s.

## Cause

However slow the answers, each session sent a datagram at least every fifth of its lease. That made 5,100 a second beside 3,100 renewals, nearly all from clients whose door still answered. [Service time slowed too](load-slows-service-time-and-takeovers.md).

With 12,000 workers, the doors themselves fed the overload:

- A door told all its clients at once of each change, which took up to 40% of a gateway's CPU. The loss of a gateway is such a change. The others' answers to probes then waited behind thousands of packets, and their clients took them for silent.
- The leader called a door slow for some tenths of a second at a time. The door told all its clients of that, and again when it ended, which made it slow again.
- Handshakes could take half of the cores that the process had at its start, however little CPU it got.

## Fix

A copy helps only if some door is quick. After two copies that bring no prompt confirmation, a client whose own door still answers sends only one in each lease time. A client with no connection, or a silent door, or its own backlog, sends as many as before.

In three runs the rate then never fell under half after the first 10 s, and the shard moved after 13 to 18 s.

That alone only raised the load at which the collapse began. With 11,500 to 12,000 workers the calm load nearly fills the core, and most runs still collapsed. Answers then take over 8 s, clients take every door for failed, and they begin 3,000 handshakes a second, of which almost none ends in a move. Those took about 40% of the doors' CPU. Four more changes were tried there, with one or two runs each. None cured it, and none was kept:

- No probes while late answers keep coming, and copies up to a third of a lease apart.
- No haste after two verdicts that the door outlived. Starved doors then said that they had no leader, and their clients searched for that reason.
- With that, a door that drops abandoned connections as it accepts them, and accepts more slowly while its goroutines wait. Handshakes fell to 500 a second, but 3,000 probes a second kept the overload going.
- Neither probes nor haste after two late renewals in a row. The delay outran what clients could learn.

Three changes in the doors did more, and they also help released clients:

- A door tells 256 clients of a change in each beat, and a later change replaces what is still untold. Only a move of slots goes to all at once.
- A door with over 500 clients tells them that it is slow only once that has lasted for a quarter of the time over which they would leave, less 250 ms.
- While its beats come late, handshakes get a quarter of the cores that the process has by then.

With 14,000 workers the rate then never fell under half after the first 10 s, and calm returned within 30 s, in one run. Before, it fell to nothing.
Giving handshakes only a sixteenth was worse: the lost gateway's clients needed 15 s to find a door, and kept dialling meanwhile. Having clients remember
a delay for longer was not kept, since they would leave a failed door later.

A deeper overload still fed itself, when other programs took much of the CPU of both nodes and workers as the gateway died. The workers' own handshakes kept their timers seconds late, and almost none was completed. Three more changes deal with that:

- A door drops a handshake that has waited 3 s for its turn. In a longer queue each had its turn just as its 10 s ran out.
- A Go client whose answers or timers are repeatedly over a second late looks for no other door, as long as it has heard from its own within 15 s, its datagrams pass, and none of them is answered quickly.
- It copies no renewal that is only as late as usual, while the session has 40% of its time left.

Stopping only the vigil did not help, since the searches alone kept the workers busy.

**Recovery can still be too slow.** With all changes and 12,000 workers, on a shared machine, the trial passed in two runs of four. In the others the full rate came back too, but a dead worker's shard took 22 and 29 s to move, and in one the rate was under half for 10 s. The lost gateway's clients get a door too slowly, and their datagrams load the nodes meanwhile. With three busy programs on each core for 12 s, the handshakes now die down, but the rate was under half for another 20 s. With six, the changes were tried only without the first, and nothing recovered within 30 s. Clients without UDP, and released ones, search as before.

## Cost

If the first two copies are lost, and the client's door is slow but answers, the next copy waits until that door counts as silent or stuck, or for a lease time.

The last of 10,000 clients hears of a change of doors after 4 s, and they begin to leave a slow door 5 s later than before. A door that is short of CPU admits clients half as fast. In an overload, a Go client with datagrams may stay at a door that has hung for 15 s.

## Test

`TestCopiesThatDoNotHelpAnOverloadedServiceAlmostStop` in `internal/client/holder`. `TestACrowdIsToldOfAChangeLittleByLittle`,
`TestACrowdIsNotToldOfABriefSlowness`, `TestHandshakesRestWhileTheProcessIsShortOfCPU` and `TestAHandshakeThatHasWaitedTooLongIsDropped` in `internal/door`, and the tests in
`internal/client/holder/overload_test.go`.

## Since then

[The trial passes](../losing-a-door.md#what-could-not-go), with and without UDP, and has been deleted. `TestASilentDoorGetsFewPackets` in `internal/client/holder`, and the tests in
`internal/client/driver/paths_test.go`, hold the rules that ended it.

## It is open again

A run of all earlier trials on 9713e227 showed it again, on a machine with other load. With 14,000 workers, 0.5.0 carried the calm load and collapsed after the gateway's death in two runs of two.
That commit did so in one run, and collapsed before any fault in three, and in two of two with 12,000. It passed with 8,000 and 10,000, and 0.5.0 passed with 10,000.
So the collapse seems to begin at a lower load than in 0.5.0. The cause has not been traced, and no fix has been tried. The trial is back, and now counts a collapse before the fault too.
