# Checking release 0.5.0 against its past

The project's tests had passed throughout, so we expected nothing from three slower checks: a real upgrade, the reproductions of all
earlier bugs, and the simulation from new seeds. Each found a fault in the product.

## A real upgrade

A cluster of 0.4.0 had three servers, two gateways, a storage set, an archive, TLS and keys. That release's Go, Python and TypeScript clients
ran pool workers, a consumer group, followers and feeds with saved positions, and its command appended and held a lease. Every node was rolled in a random order, and one
of each kind went back and forward again. No lease moved in those 14 restarts, and the longest append took 0.3 to 0.4 s on a busy machine.

After `upgrade finish`, hot shards were dealt among old and new workers, and a new worker took over from a killed one in 0.2 s. But
[one event with a subject stopped the old Go feeds](bugs/one-subject-stops-the-feeds-of-the-last-release.md).

The folders, backups and feed positions of all four releases opened, with every event's number, token, time and bytes. So did the archives
of the last three. The first release archives nothing below a gigabyte, and its archive was not tried.

## The earlier bugs

Of 211 reproductions, 207 passed. Two show stated assumptions, and one a known issue. The last was
[a regression](bugs/paced-sorts-fill-a-followers-disk.md) that the bug's own unit tests had missed.

## The simulation

About 1,060 runs from new seeds, with 0, 30 and 80 ms between zones, had five failures. None was a loss or a wrong answer.

**Seed 580 at 80 ms made "no progress"** in 5 runs of 7. We took it for a stall, but counting each socket's bytes showed steady work. A socket of 64 KiB
carries 1.6 MB/s there, and one step reads about 24 MB twice through a gateway. The count also showed waste: a feed of 24 MB moved 40.
**The longer bound of 14e32c9d is taken out again,** since it is less strict than the one that it replaced. So seed 580 can still fail at 80 ms.
It did in 2 of 6 runs of release 0.6.0. A trace of each page showed no pause: the streams took 43 s, and the feed then came at the socket's 1.6 MB/s, with two pages fetched twice.
Only a faster feed would fit into the bound. Seed 4300072 has missed the bound of the same step once.

| Change | Effect |
| --- | --- |
| After an early page was out of date, a feed asks for no more of them while pages take over 1 s | On a thin link a feed had taken 2.15 times the link's time. It now wastes about three pages once. The seed still failed in 6 runs of 10 |
| The last reads get their link's time on top of the 75 s | 20 runs of 20 passed. With no distance the bound is unchanged |

Servers could instead remember early pages for longer than 3 s, but abandoned pages would then fill their bounded memory. Never fetching ahead after a slow page
would avoid the three pages too, but would slow a feed that catches up from a busy server.

**Seed 5100143 read a gap** in 7 runs of 40. The simulated operator had given up on accepting a loss, and so missed the answer that lists the gaps. It now waits, and 40 of 40 passed.

**Four seeds at 80 ms suspend a lease of 1 s,** all with sockets of 64 KiB: 4300072, 4300083, 5300187 and 5300245. The first two failed in 16 runs of 16, and in 4 of 16 with wide sockets between
the servers. So most of it is the known issue that a renewal waits for the appends in the log. With all sockets wide, 2 of 18 failed, and the one that we read came just after a handover of the leadership. The rest was [traced later](renewals-behind-large-appends.md).

**The roll call** is now in the simulation, with real identity files, which a crash unlocks. In 179 such runs it broke nothing. One of them, seed 345, fell behind with
merging windows of 4 KiB in pairs, at 20 ms a sync. Merges were still going on, and 16 more runs of that seed passed, half of them with takeovers. We did not find out more.
