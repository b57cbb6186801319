# Changing doors with no handshake

## Problem

In `doors-fail`, one gateway of four fails at a time, and its 10,000 workers each made a handshake just then. The other doors admit about 5,000 a second, so clients
took turns, and the longest wait was 4.5 to 10 s.

Since every move cost a handshake, and a wrong one could [start an overload](delay-creates-no-work.md), a client had to judge its door alone and be very sure. That had grown to seven
reasons to move, a search with its own settings for each, a gate, a second search beside the first for sessions that were running out, turns, races of datagrams, and a detector of overload.
A door that was slow only towards one client was [still not left](bugs/client-stays-at-a-door-that-is-slow-only-towards-it.md), and no client knew which door was near.

## Options

| Option | |
| --- | --- |
| Cheaper handshakes | A resumed one still costs a door 366 to 504 µs, and 10,000 take 1.4 to 1.9 s on four idle cores |
| Datagrams, with a ticket that every door accepts | [Built too](append-datagrams.md). They serve only Go, only small appends, and only where UDP passes |
| Sending everything through two doors | It doubles the cost of every event |
| **An idle second connection** | Built. It also gives a client something to compare its door with |

## The rules

**Failover** (`holder/failover.go`). A door is probed while an answer is overdue. Whenever it fails a probe, the standby is probed. The standby wins if it has a leader and answers four
times sooner, and two wins, 100 ms apart, move the client. The old connection becomes the standby. When the leader, the network or the client's own process is slow, both doors are, so the rule needs no detector of overload.
A probe that waits behind the client's own traffic proves nothing, so then only silence counts.

A door gives up its leader only after 400 to 500 ms. It now also says when the leader is two beats late, so that a door that is cut off is left as soon as a silent one.

**Ranking** (`dial/rank.go`). Listed doors come before servers, quick ones before slow, the own zone before others, and near before far. Equals are ordered by rendezvous hashing. A door that fails is ejected for 4 s,
which doubles up to a minute. A client moves to the first door at leisure, and keeps the second as its standby. That one rule replaces three reasons to move and the drawing of lots for a new door, and it brings clients back.

With no zone, a client asks the kernel for its connection's round trip. Only if that is over 1 ms does it time a bare TCP connection to the other doors, so a cluster in one place pays nothing.

**Dialling** (`dial/plan.go`). Every new connection begins as the standby, and only the first rule makes it active. So no handshake is thrown away when the old door recovers, and no search needs a grace period or a
door with a leader. A client with no door that works dials in rounds. Each handshake triples the pause before the next, which is cut short while a lease is running out.

A client whose appends go as datagrams keeps no standby, unless its door is slow to answer probes, or it is in a crowd and [no second door answers a datagram](bugs/crowd-is-suspended-if-only-its-dead-gateway-took-udp.md).

**Python and TypeScript** have the same three rules. Their standby is one connection, which after a move carries renewals too for up to 5 s, so that the second is dialled at leisure.
Node cannot ask the kernel for a round trip, so it takes the least of three timings.

## Figures

**`doors-fail` with UDP blocked missed its aim of 2 s.** These are three runs of 43 s with TLS, on 32 cores, with steal of 0.35% at most. No event or healthy lease was lost, and 0 to 25 sessions were suspended.

| ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| The worst second's p99, before any fault | 866 | 499 | 534 |
| After the kill | 2,105 | 1,028 | 1,318 |
| After the partition, 15 s later | 5,226 | 4,554 | 4,276 |
| After the pause, 15 s after that | 1,093 | 1,114 | 1,011 |
| The longest wait, which [was 4,475 to 4,896](measuring.md) at 038032ff | 9,542 | 8,106 | 6,664 |

Without datagrams this load fills the machine before any fault. The pause shows what a standby gives even so. We put the partition's waits down to clients that had none: once the killed door was back, its
clients waited up to 26 s for their turn to return, and dialled nothing meanwhile. A test in virtual time showed that fault. They now dial at a standby's pace and move in their turn. [The main cause](losing-a-door.md#without-udp) was another.

| 5,000 idle standbys at one gateway, with TLS, on a busy machine | Each |
| --- | --- |
| Resident memory, without the kernel's | 18 KiB |
| The gateway's CPU for the first handshake | 1.1 ms |
| Its CPU while idle, without the kernel's keep-alive packets, which go every 15 s | Under 1 µs a second |

With three servers 30 ms apart and no zone names, a default client beside the leader waited 1.19 round trips at the median, and one beside a follower 2.34. Both equal a client that is kept at that door.

`bench/languages` has four gateways, and workers with a dozen events a second. These are the longest waits in ms, from one run each.

| A gateway is | TypeScript: 40 workers, two cores of their own | Python | TypeScript: 240 workers, at a load average near 180 | Python |
| --- | --- | --- | --- | --- |
| well | 44 | 17 | 150 | 923 |
| killed | 56 | 52 | 679 | 1,689 |
| cut off from its clients | 504 | 580 | 1,177 | 2,343 |
| paused | 520 | 724 | 3,034 | 2,760 |
| cut off from the leader | 542 | 979 | 3,009 | 980 |

## What failed

- **Counting a prompt handshake as the first win** saved 100 ms. But when all doors woke from a pause within 80 ms, clients whose dial fell in that gap moved.
- **Two slow doors made a client dial for ever.** Each said that it was slow, so the other, whose word had gone with its connection, ranked higher. A door that says so is now ejected.
- **Two stuck doors kept a client for 54 s.** A stuck door passes probes, and its ejection ended before the other was found stuck. It is now ejected for a minute at once.
- **A client never came back to its site** if the doors there had been unlisted. Their round trips were forgotten, and the far doors were the nearest known. A door that has not been timed now counts as near, and
  a dial is given up before its handshake if the door turns out to be far.
- **A connection that had waited out a partition** made its door count as far for good. The least round trip is kept.
- **Moving to the standby unasked when a door died** cost Python and TypeScript two more dials if the standby was dead too. They now probe it first.

## What stays

A renewal that waits behind the client's own appends still goes on a second connection to the same door, since a client with one door has no standby. A crowd that has no standbys yet still spreads its dials.
