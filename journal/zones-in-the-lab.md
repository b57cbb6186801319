# Zones and bad paths in the lab and the simulation

## Problem

Driftproof is to run in three zones or regions, and to carry appends as datagrams. driftlab could delay only all of one process's
traffic, and could do nothing to UDP by itself. The simulation had one latency for all hosts.

## Where the delay is added

| Option | For | Against |
| --- | --- | --- |
| Network namespaces and `netem`, or a router on a TUN device | Real TCP windows and retransmissions | It needs root or namespaces, and our kernel has no `netem`. A router copies every packet through one more process |
| The end that dials delays both ways | It knows the other's address | A goroutine and a copy for each read, in the fleet, which is the dearest process |
| The end that dials spends the whole round trip on the way out | No cost for reads | Raft has a connection for each direction, so its round trip would double |
| **Each end delays what it sends** | Reads cost what they always do, and the sender can count the bytes | The listener must know the caller's zone |

Only the last was built. A zone's processes dial from `127.(1+zone).0.0/16`, which tells the listener. A delayed write is a copy and an entry in a
heap, and takes no goroutine unless the socket is full. There is no slow start and no window, so a real link can only be slower.

- **Go's timers would not do.** An idle process serves them up to a millisecond late, which could double a 2 ms round trip or a 1 ms sync.
  All delays of a process share one kernel timer, rounded up to 50 µs.
- **A delayed write hid its error.** The old queue left that to the next direct write, and a connection to another zone never makes one. The error is now kept.
- **Datagrams are harmed at the client,** both ways. They travel only between clients and doors, so that covers them all, and it works against the nodes of any commit.
- **The control file keeps its layout,** and what is new lies in a file beside it. So `--program` can still cut off a released node. Such a node would ignore
  zones and look quick, so a node marks that it has opened the new file, and the lab refuses a run with zones if none has.
- **A partition of a zone needs both ends.** A door does not know which zone a datagram came from, so every process is told which zones it cannot reach.

**A door with an injector did not use its poller.** The poller took only bare sockets, so in every scenario that cut off or slowed a gateway, all gateways read each client in a goroutine.
By [packets](packets.md), that costs a gateway up to twice the CPU. Earlier figures for such scenarios are of a path that production never takes. The injector's connection now
returns "drained" while it holds bytes back, and has the poller call again. We did not time this change by itself.

**Cores are taken by affinity,** which takes an exact share. Busy loops would take only what the scheduler gave them. Unlike a busy hypervisor, it lets the Go runtime see the loss.

## The read-back

At first the distances stayed while the lab read every server's copy. At 60 ms, after a zone had lost power, that had not ended after 100 s for a million events. With the distances
ended first, as the faults are, 315,000 events took 5 s, where they had taken over 30. The report's figures are fixed by then. We guessed that the far servers' pages were slow, or that a returned server
was still catching up.

Both guesses were wrong, and the distances now stay. We timed each step for 1,050,000 events at 60 ms, after a zone's power cut, on four busy cores. The five feeds took 38 to 45 s,
whether their server was near, far or had just returned. The lab then sampled 310 streams one after another, each with two calls that pass a barrier. That took 47 s at the near servers,
and longer at the far ones. It now samples 16 at a time.

## What distance breaks in the simulation

`-round-trip` deals the hosts to three zones, and half of all partitions and blackouts then take a whole zone. No seed draws a distance by itself, since the fixed set would fail.
These are seeds 1 to 400, once each, with the product a few commits after 038032ff. No run lost an event or gave a wrong answer.

| Round trip | Failed | How |
| --- | --- | --- |
| None, and 2 ms | 0 | |
| 30 ms | 3 | A consumer group did not catch up in 75 s: seeds 39, 335 and 374 |
| 80 ms | 108 | The same in 103, such as seeds 13, 42 and 45. A slow leader stayed in 4: seeds 156, 208, 289 and 379. A worker was suspended in 1: seed 117 |

- **A group's pages shrink to one event.** We first took this for the simulation's short patience, and with 750 s three of five such seeds passed. But a log of the pages showed one event in each,
  twice a second, where seed 45 with no distance had up to 101. The service sizes a share's page by how soon it was asked for. Our reading is that it counts the round trips of the page and of the
  saved position as the handler's time, so that with a lease of a few seconds the page never grows again. This is the product's fault, and is not fixed.
- **A leader that is about 100 to 150 ms slow stays** at 80 ms, even for 750 s. A node counts as slow at three times its peers' time, so distance raises the bar.
- **Seed 117 breaks promise 8,** as seed 1 did in a second run. In seed 117 a worker floods a socket that holds 64 KiB, which at 80 ms carries under 1 MB/s, and its 2 s lease was suspended though only storage nodes had faults.
  Renewals probably waited behind the appends. We did not confirm that.
- **Far nodes are called slow.** The last status of most of the failed runs names a storage node or a door that had no fault at the time.

[measuring](measuring.md) has the figures of `three-zones` and `region-dies`.
