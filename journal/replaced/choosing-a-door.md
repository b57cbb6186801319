# When a client leaves its door

## Problem

A paused or partitioned door looks just like an election: requests go unanswered. Leaving in the first
case must take well under a second. Leaving in the second makes 40,000 clients reconnect for nothing.

## Options

| Option | Why not |
| --- | --- |
| Heartbeats | To notice within 300 ms, 40,000 clients would send over 130,000 a second, and packets are what a door's time goes on. |
| Reconnect on a timeout | It cannot tell the two cases apart, and on a saturated machine it adds handshakes to the load. |
| **Probe only while overdue, and make before break** | Chosen. |

A request that is 150 ms overdue starts a probe, which the door answers by itself. The verdict only
starts a search, and the old connection stays in use. The search is cancelled if the door recovers, so a
wrong verdict costs one handshake and no move. Attempts overlap, 250 ms apart, so a paused door costs a
search one gap and not a timeout. A process starts at most 128 at a time.

## Measured

Three server processes, with no gateway or two, and 30 clients that each append every 10 ms. The longest
single append, in one run each, on a shared machine:

| Fault | Clients of that door | Other clients | Others that moved |
| --- | --- | --- | --- |
| Leader paused | 429 ms | 264 ms | 0 |
| Follower paused | 449 ms | 9 ms | 0 |
| Gateway paused | 445 ms | 7 ms | 0 |
| Leader killed | 27 ms | 7 ms | 0 |
| Gateway stopped | 25 ms | | |
| All servers paused for 15 s | | 15.01 s direct, 15.06 s through gateways | 0 |
| All servers killed, and started after 15 s | | 15.75 s direct, 15.48 s through gateways | |

2,000 clients that were given one server's address ended at three gateways as 649, 670 and 681.

## What failed

**Make before break still stampeded at the end of an outage.** With all servers paused, each client of a
gateway had a handshake waiting at a server. When they woke, those were answered a few milliseconds
before the gateways' own backlog, so all 30 clients moved to the servers, and then back. Now a search
that did not succeed at once gives the old door 200 ms more, and any answer from a leader clears the
verdict. In the same run none moved.

**Clients never came back.** After one of two gateways had been paused, the other kept all 30, and a new
gateway would have had none. Now each client draws one door whenever the list changes, and moves only if
it drew one that is new. That gives the new door an even share and moves nobody else.

## Known limits

A search's pauses use the process's clock. If that is stepped back while the client has no connection,
the search waits out the step. A client that only follows a stream notices a silent door when its poll
is overdue, after up to 3 s.

## The storm with 1,000 processes on one host

`thousand-nodes` collapsed before its first fault: 17,000 to 29,000 of 200,000 events/s confirmed, and up to 1.5 million
healthy leases lost. With the host short of CPU, answers took over 350 ms, so all 40,000 clients took their doors for dead.
In 20 s they opened 517,000 connections and overflowed the listen queues 353,000 times, which kept the answers slow.
Backing off between moves did not help, because the first wave was enough.

A client had learned that its door was slow only from a probe, and by then it had judged. It now also takes two earlier
signs: appends that are slow without being overdue, and its own timers running late. It waits eight times the worst of
those, fading over 10 s. A calm client sees neither sign, and leaves a paused door as quickly as before. The same 20 s then
opened 81,000 connections, of which 80,000 are the start, with no overflow and the full rate.

That was not the whole of it. The full run still collapsed, at its first takeover or sooner, and so did one with slower
probes, and one with searches that backed off to 4 s, which we dropped. The nodes' threads were waiting 17 times as long as they ran.
The lab gave each machine a third of a node thread's weight, so 1,000 runnable machines held the nodes to 9 cores when they
needed 12. With machines at the lowest priority (ed3746c) the scenario passed once: takeover within 12.7 s, no healthy lease lost.
An independent review found that this loosens the test, since it hides a real fault, so it was undone.

### What the storm was made of

Until then we had only guessed at why clients dialled. Counting each search and each dial by its reason took one run. All was calm
until the gateway was killed. Then, each second for 12 s, there were 29,000 dials for about 4,500 moves:

1. The dead gateway's 10,000 clients reconnected, on a host with two or three cores to spare. Answers slowed from 55 ms to seconds, too
   suddenly for any client to have seen strain, and 36,000 searches began in 4 s.
2. Each search started another attempt every 250 ms, and one that was told "no leader" started the next at once.
3. Servers' doors answered sooner than the gateways, so clients ended there, found themselves at an unlisted door, and searched again.
4. A search that was cancelled because the old door answered left no trace, so the next began afresh.

| Change | Dials a second in the worst 4 s | Below full rate for | Longest takeover |
| --- | --- | --- | --- |
| None | 29,900 | over 20 s | 19.5 s |
| Wait while the door answers other clients of the process; double the gap with each unanswered attempt; count false alarms; leave an unlisted door slowly; retry renewals less often under strain (c93b6b0) | 22,700 | 8 s | 14.3 s |
| One handshake at a time with each door in a process, doubling with each welcome (00dd709) | 4,200, of which 2,500 must be | 1 s | 12.4 s |

The last run also had two trial savings in the nodes, which we then dropped. Without them, and with the savings in
[tail-latency](../measurements/tail-latency.md), the gateway's death cost one second at 96% of the rate, and the longest takeover was 12.0 s.

We expected the shared pulse to do most. It did little, because for the first second no door answered anybody. What worked is
what works in TCP: let the answers set the pace. Back-off by time cannot, since 40,000 clients that each wait 4 s still dial 10,000 times a second.

A process with one client gains only from the doubling gaps and the counted false alarms. We have not run 40,000 such processes.

## The rules in full

The client learns of every door from the first one that answers, and picks a gateway at random. If there are no gateways it picks a server, and avoids the
leader while all servers are healthy. Doors find a new leader by themselves, so a failover makes no client reconnect. The client probes its
door only while a request is 150 ms overdue, and keeps the old connection until it has a better one.

| The door | The client moves |
| --- | --- |
| closes the connection | at once, to any door |
| leaves a probe unanswered for 200 ms | to any door that answers |
| has had no leader for about 550 ms, or has answered nothing but probes for 4 s | only to a door that has a leader |
| is no longer listed, is a server's while most gateways are up, or is much slower than the others | at leisure, to a listed door that has a leader |
| is fine, but a new door has appeared | at leisure, and only enough clients move to give the new door an even share |

Clients that move at leisure spread their moves over 2 ms for each of the old door's connections, and at least 1 s.

Gateways often fail together, so a client that needs another door tries one gateway, then the servers, and then two more gateways. A server
tells it which gateways are left. While more than half of them are missing, it goes straight to the servers and stays there, for up to a minute after the list last changed.
