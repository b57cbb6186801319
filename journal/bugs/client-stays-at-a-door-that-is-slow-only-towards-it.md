# A client stayed at a door that was slow only towards it

## Found by

A reading of the journal's known limits.

## How it showed

All that a gateway sent one client came 1.5 s late, and the other gateway was fine. After 45 s each append still took 1.5 s.

## Cause

Only the leader compared doors, by their round trips to itself. A client's patience grows with the delay of its answers, so one that
grew little by little never counted as silence.

## Fix

While its connection confirms renewals over a second late, a Go client sends one renewal in 30 s as a datagram too, through another door. If
that is confirmed within 250 ms, the next two are raced as well. After three such races it moves to another door at leisure. When all doors
are slow no datagram is quick, so nobody moves.

**It is still open without UDP,** and so in Python and TypeScript, and for delays of under a second. Such a client could compare doors only
by handshakes, which is [how an overload feeds itself](lost-gateway-starts-an-overload-that-feeds-itself.md). Three ways around that were
worked through on paper, and none was built.

- **Time a bare TCP connection to another door.** A kernel, or a proxy, answers that at once however slow its door is.
- **Have the door say, in its answer to a probe, that it has CPU to spare.** A late answer then shows a slow path, and not an overloaded door. But it does not show
  that another path is quicker. If the fleet's own network is full, every client would begin handshakes across it, although nothing is to move when all doors are slow.
- **Keep a second connection to another door, and probe both.** That compares the paths with no handshake in an overload. It doubles the connections at every door,
  for a fault that only delays a client.

## Cost

In an overload, each Go client sends one more datagram in 30 s. If only the servers' doors are quick then, clients may move among the gateways in vain.

## Test

`TestADoorIsLateOnlyIfAnotherIsMuchQuicker` in `internal/client/holder`. The expected failure
`overload/client-stays-at-a-door-that-is-slow-only-towards-it` shows what is left, and passes with `UDP=1`.

## Since then

The third way was built, for all clients, and [replaced the races](../standby-connections.md). `TestADoorThatSlowsLittleByLittleIsLeftUnlessAllDo` in `internal/client/driver` has taken the place of both tests.
