# The handshakes' share of a door, and what bounds a fleet's start

## The problem

A door ran handshakes on half of its cores. A turn rested if the process's beats came late, and for longer if its server was behind with the log. That was three rules with seven constants, and each acted
only once established workers had felt the crowd.

## The rule

Handshakes get a quarter of the cores, always. A turn's time is taken by the clock, so a process that is short of CPU gives them a quarter of what it gets. Up to 50 ms are saved up, so a few handshakes never rest.
Bulletins are signed on as many cores again, and do not wait behind handshakes, or clients would take the door for silent.

We tried no other share. With four gateways of eight cores it allows about 13,000 handshakes a second. A server that lags behind its log gives them a sixteenth, as an overloaded one did before. We have no run in which that gains anything, and it [has gone since](accepting-last.md).
**Accepting a connection is outside the share,** and in the simulation 40,000 workers that all ask three servers for bulletins in the same instant cause an election if all nodes have only three cores.

## A start of 40,000

These are runs of `cold-start` with TLS and without its faults, on a quiet machine of 32 cores, just after [bulletins](asking-before-the-key.md) came.

| | |
| --- | --- |
| All shards are held after | 10.0, 10.0, 10.0, 10.1, 10.1 and 12.1 s |
| TCP connections for each worker | 3.0, of which two are for bulletins |
| All workers are connected after | 6.5 to 7.5 s |
| CPU until then | About 175 s, or 4.4 ms a worker. The gateways have 1.1 ms of that, and the servers 0.7 |

Later, with the rebuilt client and in turn with release 0.6.0, it took 9.95, 10.0 and 10.2 s against 44.0, 45.9 and 46.7. One run of the whole scenario took 10.1 s, and so missed that bound. It kept the others,
with takeovers within 13.0 s and no healthy lease lost.

Two things bound it now.

1. **Connecting fills the machine.** The workers' own processes take over half of it, and a real fleet has its own machines.
2. **The pool's first deal waits** for a pause of 1.4 s in the joins, or for 7 s, and then takes 3 s with a third to half of the cores idle. So connecting faster gains nothing until it ends within 5.6 s. Dealing
   [took 1.6 to 1.9 s](dealing-by-load.md) in earlier runs, and we have not found what has slowed it.

In the simulation, on eight cores of nodes, the same fleet takes 12.4 s, where it took 63 to 69. There all workers come in the same instant, the listen queues overflow, and bulletins take a third of the CPU. A cheaper
way to accept a connection that only asks for one is the next thing to try.

## Dealing sooner

We sampled each role's CPU twice a second at full size. Connecting filled the machine until 6.7 s, and it then idled for a second, until the wait for the first deal ran out. The deal took 2.3 to 3 s with half of the cores idle, and was slowest at its start.

| Change | Why | All shards are held after, s |
| --- | --- | --- |
| None | | 9.8, 9.9 |
| The bound of 7 s is shorter by the time that the deal should take, and the leader no longer builds 33 changes only to find that there are more | The deal begins while the last workers join. A fleet that needs 6.5 s to join then takes under a tenth more grants | 9.8, 10.2 |
| The same, with that day's changes to the client, in turn with the next row | | 14.0, 10.8, 8.9 |
| Up to 64 changes are told without a reader's turn, in place of 32 | Each worker's 50 grants took one of four turns, and each turn waited for apply's lock. So hardly any were fetched until the deal was over | 14.3, 11.2, 7.8 |

The first change gained nothing by itself, since fetching was the limit. The last two rows are too noisy to show a gain: the first pair met a VM whose memory was untouched, and the second run had 18% of steal.
Only the last pair was on a warm and quiet machine. On six cores, where CPU is the limit, the two did not differ. Connecting has no one large cost: in the workers a quarter is the TLS handshake, and nearly another the bulletins.
