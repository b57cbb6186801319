# The cost of a packet

## Problem

Harborline has a process, a client and a TLS connection for each worker, and each sends a dozen events a second. So nearly every event is a packet
each way, and every loop woke for each one. With 2,000 such workers and 27,500 events/s the nodes used 5.6 cores, and an event cost a worker 375 µs.

`bench/fleet` was committed first, with two floors: a bare relay in plain Go, and workers whose appends do nothing. Unless it says otherwise, a figure
is one run of 4 to 6 s on a 32-vCPU VM with nothing else on it, with TLS, three servers, two gateways and two threads in a worker.

| | A worker's µs an event | Gateways' cores | Servers' | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| As released, three runs | 369 to 394 | 2.63 to 2.69 | 2.86 to 3.06 | 3.2 to 3.6 | 5.6 to 7.9 |
| The bare relay | 481 | 2.68 | 1.69 | 3.2 | 6.2 |
| Appends that do nothing | 140 | | | 0.6 | 1.1 |
| `socket.Secure` and the client's changes, no poller | 308 | 2.28 | 2.81 | 3.4 | 7.9 |
| The poller, never resting | 303 | 1.71 | 2.92 | 3.2 | 6.2 |
| Rounds 750 µs apart, three runs | 293 to 322 | 1.31 to 1.35 | 2.86 to 3.03 | 3.2 to 3.6 | 7.2 to 9.2 |
| The same while the host was busy | 364 | 1.56 | 2.59 | 4.8 | 18.5 |
| Rounds 1.5 ms apart | 291 | 1.28 | 2.44 | 4.1 | 9.7 |
| Rounds 750 µs apart, and 4 threads in a server | 291 | 1.30 | 2.77 | 3.2 | 6.8 |
| **Rounds 750 µs apart, and 12 acks for a goroutine, not 32 as from "no poller" on** | **299** | **1.47** | **2.88** | **3.2** | **5.9** |

**The targets are missed.** The nodes use 1.3 times less, not 3, and a worker 1.25 times less, not 2.

- **Nodes.** Three times less is 1.9 cores, and the relay's three stores alone take 1.7, since their cost is that of rounds and syncs. Our gateways take 55% of the relay's.
  In their profile, 64% is system calls: 43% sending, of which over half wakes the worker's process, 7% receiving and 4% epoll. So a gateway is within 1.6 times of what the kernel takes.
- **Workers.** Half is 190 µs, which leaves 50 beside the worker's own timers. The client now adds 160, where it added 235 and the relay's adds 340.
  With one thread a worker gains nothing: 339 and 336 µs over 20 s on a busy machine, and 219 against 242 in one short run on the quiet one.

## The door

**Chosen: one poller for each door, which reads in rounds** (`internal/socket`, `door/reading.go`). [connections](replaced/connections.md) rejected a loop because it saved no more than a
limit on threads, and did not serve TLS. That was judged on a full machine, where every saving is spent again. At a moderate load it halves the gateways' CPU.

- **The socket must leave Go's poller,** or a thread wakes for each packet anyway. Only closing it does that, so we keep a duplicate. For the same reason the runtime does
  not watch our epoll set, but a second one that holds it with `EPOLLONESHOT`.
- **TLS needed no fork.** `crypto/tls` goes on after a read that fails with a temporary error. It cannot go on after a short write, so `socket.Secure` encrypts into a
  pooled buffer and sends that. This also rids clients and the links between nodes of a goroutine for each write.
- **A short read ends a turn,** which saves the read that finds nothing. A stream's end can come with its last bytes and bring no second event, so `EPOLLRDHUP` is remembered.
- **Rounds are 750 µs apart only for a crowd:** 2,000 packets a second from connections that were quiet for 10 ms. Counting all packets would have held a caller who waits for each answer to 1,300 a second.
- **The first version handled every frame in the round.** A read waits for the lock of all queries, so a flood of readers would have stalled appends and renewals. Now only small appends, renewals and probes
  stay in the round. Anything else, and a socket with over 16 KiB, gets a goroutine until it is drained.
- **Renewals** used to gather only behind appends, so an idle fleet sent an entry in each round trip. They now gather for 20 ms whenever several come together.

Connections in memory, or beneath injected network faults, keep their goroutine and run the same code.

## The worker

Counted with 100 to 300 workers on a busy machine, where counts hold and times do not:

| Client | Wake-ups for an event |
| --- | --- |
| As released | 8.8 to 9.6 |
| TLS written by the caller, and the watch for overdue answers on a timerfd (**kept**) | 7.0 |
| A timerfd for every timer, and the answer passed through an eventfd | 6.0 to 6.6 |
| No client at all: the worker's own timers | 5.4 |

The eventfd let the reader's thread run the waiting caller, where a channel wakes a second thread to no purpose. It saved another 7% of the CPU, and **we threw it away**.
That second thread is what goes on polling the network, and our raw system calls leave the runtime's monitor asleep. By our reading of the scheduler, a handler that then computed without blocking would have
starved the whole process's sockets, and with no Go timer set, its own renewals too. So leases stay on Go's timers, and with one thread the watch does as well.

What is left of a worker's profile: 40% in Go's scheduler, 12% in its monitor thread, 11% encrypting and sending, and 12% receiving and waking the caller. All of it runs on cold caches.

### Beside a bare datagram

With datagrams in place, we asked whether a worker could cost 1.3 times less. These are runs of `bench/fleet` in turn, with 100 workers of a dozen events a second, on three busy cores. For the floor, an append
only wrote one plain datagram, and waited for a reader to hand over its echo 3 ms later.

| An append | µs for an event | Wake-ups |
| --- | --- | --- |
| Does nothing | 141 and 176 | 5.0 |
| Is a bare datagram | 216 and 274 | 7.8 |
| Is the product's | 236, 260 and 294 | 7.8 to 7.9 |

So the client is within the noise of its floor, and 1.3 times less would be below that. In its profile, over half is Go's scheduler. Setting and stopping the watch's timer takes 7%,
and handling the answer as much. We changed nothing.

## A hot shard's backlog

500,000 events behind and 50,000 more each second, one worker, on a busy machine where a commit took 8 ms:

| The handler | Drained in |
| --- | --- |
| `Append`, 100 events each | never: it stores 12,000 a second |
| `Append`, 8,192 each | 3.2 s |
| `Send`, 100 each | **1.4 s** |

No client can make a call that waits for its commit beat the round trip, so the README's worker now uses `Send`, and ends with `Flush` so that a late failure is logged.

## Idle

An idle server woke for a tick every 10 ms. It now sleeps through those at which nothing is due, and gives them to the core before its next input, so elections are timed as before.
A pause that falls in such a sleep counts for at most 70 ms, not 20. With no sessions, the log's own ticks are 180 ms apart, not 50.

Three idle servers went from 0.153 to **0.107 cores, which misses 0.05**. They still send 430 packets a second: about 150 for heartbeats, 180 for doors' probes, and the rest for ticks and storage.
Over half of the profile is threads going to sleep and waking. Getting there means rarer heartbeats and probes, and so a slower failover, or one timer and one connection for them all.

Ten million idle shards under 40,000 connections took **2.3 cores, which misses 1**, before the two changes above. That includes the lab's probes, about 200 calls and 100 reads a second.
At a quarter of the scale a gateway spent 57 µs on a renewal, 37% of it in the kernel's send, so 13,500 renewals a second take the gateways 0.75 cores.

## `harborline` on one machine

**Missed, and nothing we tried moves it.** The host was busy during the runs with a star.

| Variant | Nodes' cores | Fleet's | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| As released | 14.5 | 12.8 | 44 | 136 |
| Now, with storage sets | 13.5, 13.3, 13.4\* | 12.6, 13.1, 13.0\* | 52, 50, 82\* | 303, 230, 545\* |
| Without the poller\* | 13.2 | 12.6 | 110 | 662 |
| Clients gather from 2 ms of queueing, not 40\* | 12.4 | 12.2 | 91 | 425 |
| `TrySend` writes in the caller | 12.8 | 13.2 | 65 | 313 |
| That, and a poller for the lab's 2,000 clients in a process\* | 12.8 | 13.0 | 67 | 481 |
| That poller, and gathering from 2 ms | 13.4 | 12.7 | 44 | 578 |
| Rounds 2 ms apart, 4 threads in a gateway and 8 in a server | 12.6 | 13.0 | 57 | 522 |
| All of these | 12.8 | 12.6 | 44 | 989 |

**The roofline.** At a quarter of the scale, on a busy machine, a gateway took 3.0 cores, 67% of them in system calls: 46% sending, 14% receiving and 4% in epoll. The fleet took 5.3, half in system calls.
At that cost the whole scenario needs 19 cores in the kernel, and 33 for the gateways and the fleet before any server runs. This kernel keeps about 27 busy. So a packet each way for each event does not fit, and
the run settles where queues merge enough packets. The load generator itself then runs 100 to 250 ms late at p99, against 46 in the one released run; we did not find out why that grew.
