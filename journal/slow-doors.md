# Slow doors

## Problem

A gateway that was alive but 25 ms away kept its clients, and so set the fleet's p99 for as long as it lasted.

## Options

| Who decides | For | Against | |
| --- | --- | --- | --- |
| Each client, by trying another door when its own is slower than usual | Sees the whole path | When everything is slow, every client makes a handshake. That is how [the collapse](delay-creates-no-work.md) begins | No |
| Each client, by racing a datagram through another door | No handshake | Only Go has datagrams, and renewals linger for 20 ms | [Later, for long delays](bugs/client-stays-at-a-door-that-is-slow-only-towards-it.md) |
| **The leader, by comparing the doors' round trips** | Doors probe it ten times a second anyway. When all are slow none stands out. One rule serves three clients | Blind to a delay between only the clients and a door | **Built** |

A slow door stays listed, and only tells its own clients to leave. Dropping it from the list would move released clients too, but all within 3 s. It would also count as new when it recovered,
and draw its share back, so a door that is slow only under load would fill and empty for ever.

The door sets the pace, since only it knows how many clients it has: 500 a second. Moves to a new door use the same pace. A fixed 3 s was a storm for a large fleet, and a fixed 30 s too slow for a small one.

The same rule spreads load. A door whose busy connections make it slow sheds clients until it no longer stands out. It does not choose the busy ones, which [another rule](spreading-busy-connections.md) now does.

## Figures

1,000 workers, three gateways and TLS, with one gateway delayed by 25 ms for 8 s. One run each.

| p99 of each second, ms | Before | 1 | 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| 3835a9c | 5 | 207 | 221 | 218 | 224 | 220 |
| Now | 4 | 207 | 205 | 4 | 6 | 6 |

## A wrong first version

In a general overload one of two gateways was called slow, and thousands of its clients began handshakes with the other, whose own trips took up to a second. None completed a move. Now no door is slow while its peers' trips take over 50 ms.

## The rule in full

The leader calls a door slow if each of its last six round trips, over 0.6 s, took three times the usual one of its peers and 10 ms more. Gateways are compared with gateways, and followers' doors with
each other. Its clients leave it until it has recovered, and are not moved back. At most half of a group are slow, and none while the peers' own trips take over 50 ms. The leader logs each change.
