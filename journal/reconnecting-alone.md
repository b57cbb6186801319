# Reconnecting with one client in each process

The [first pacing](replaced/choosing-a-door.md) rested on what the clients of a process knew together. A real fleet has one client in each. With
40,000 such processes, the loss of all gateways caused 550,000 dials in 2 s, and a third of them cut off caused waits of 5.8 s.

Both came from a stale list. A client walked through all 16 gateways before it asked a server. A dead one refused at once, so the walk
was a storm. One that was cut off did not answer, and each such attempt doubled the gap.

## Options

| Option | |
| --- | --- |
| Back off by time | It lengthens every wait, and 40,000 clients that wait 4 s still dial 10,000 times a second |
| Always go to a server first | At most two dials for any loss, but every restart of a gateway sends its clients through the servers |
| Stay at the servers while gateways are few | It would leave two fifths of the fleet on the voters |
| **One gateway, then the servers; no gateway if most were lost in the last minute** | Chosen. The common case costs one dial, and the worst three |

The gap now depends on what the last door did. One that cannot be reached costs it nothing, so the next attempt follows in 250 ms.
One that took the connection is probably busy with handshakes, and gets 0.5 to 1 s. All state shared in a process is gone.

The door does the rest of the pacing, since only it sees the whole fleet. TLS handshakes get half of its cores, and one whose client has left is dropped
before any signing. A turn covers only the computing, so a slow client cannot hold one. Session tickets are sealed with a key derived from the node's own,
because Go's random key dies in the restart that makes everybody reconnect. We have not measured the gain of either.

At a full door, new connections go to a small overflow in which the oldest gives way. Refusing the newest would let idle connections keep `/livez` out.

## Figures

1,000 processes, TLS, 16 gateways, five servers and 5,000 events/s, on 8 cores of a busy machine. One run each.

| | Before | After |
| --- | --- | --- |
| 12 gateways killed for 35 s, then all for 5 s: dials for each worker | 12.1 | 3.8 |
| The same: longest wait, s | 1.2 | 0.7 |
| Six gateways and a server paused: longest wait, s | 3.9 | 1.7 |

Pausing is harder than a partition, since the kernel still takes connections. At a load average of 290, and not 60, the last row gave 2.1 s.
Part of that was the 200 ms that a client gives its old door after a slow search, in case an outage has just ended. It now gives them only if the new door was
itself slow to answer. The wait was then 1.9 s, at a load average of 240.

With 40,000 processes on separate machines, staying at the servers turned out to be right after all: see [the real fleet](fleet-on-separate-machines.md).
