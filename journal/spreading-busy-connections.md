# Spreading busy connections over the doors

## Problem

Clients pick a door at random. That is even for 40,000 small connections, and not for 16 or 80 large ones. In the first runs [at 5 million events/s](sets-on-separate-machines.md), one gateway carried 170 MB/s,
which was its network's limit, and another 11. A door was relieved only once it had become [much slower than its peers](slow-doors.md), and then all of its clients left, for other random doors.

## Options

| Option | For | Against | |
| --- | --- | --- | --- |
| A new client picks the less loaded of two doors | No moves | A fleet connects before it has any load, and load follows the shards that are granted later | No |
| Doors publish their loads, and each client decides | No new message to a door | Every client sees the same idle door and goes there. A client also cannot tell whether it is the right one to go | No |
| Each client spreads its appends over several doors | Even by itself | A shard's appends would need ordering across doors, and every connection would cost several | No |
| **The leader pairs busy doors with idle ones, and the busy door picks one connection** | One move for each pair, chosen by size. The loads travel in probes that doors send anyway | Only the Go client moves, and only appends count | **Built** |

The first three were reasoned, not built. The leader looks every 4 s, and leaves alone any door under 32 MiB/s or within a quarter of its partner. The client moves as it does to a new door: it connects before it leaves, and sends again what was unanswered.

## Figures

These are single runs of 20 s between VMs, with TLS, eight connections and no readers. The base is the same build with the threshold out of reach. Its result depends on the doors that the clients happen to draw, which we did not record.

| Load | Base: p50, p99, longest in ms | With moves |
| --- | --- | --- |
| 1.2 million events/s, three gateways | 24, 54, 217 | 25, 45, 189 |
| 1.6 million, four gateways | 30, 346, 1,098 | 20, 168, 254 |

Three more runs of the first load were cut short by a mistake of ours, before their verdicts. In `five-million`, with 75 connections and 18 gateways, there were 25 moves.

**A wrong guess.** We began this after one connection had fallen behind for good in `backlog`, and blamed an overloaded gateway. With moves, that still happened. The counters of the network showed
that the path between that one pair of VMs passed only 58 MB/s, whatever else the gateway did. A client does not yet leave a door because its own connection is full.
