# Readers between machines

## Problem

The changes in [reading-roofline](reading-roofline.md) had only been profiled. The first runs between VMs missed the targets: one feed read 350,000 of a live 500,000 events/s,
1,024 shares fell 20 s behind on 13.8 cores of storage nodes, and 64 shares added 2.9 cores to the nodes' 9.6. No process was short of CPU for one feed or for eight shares. They waited.

The VMs have 8 cores and TLS. A round trip takes 1 to 3 ms, and a request through a gateway with a barrier about 13 ms under load. One connection carries 210 MB/s, which is also
all that a VM's link does. Every figure is one run, and the same load costs up to 0.5 cores more or less on other VMs. "Here" means six cores of a busy machine.

## Where it stands

Every event of every run was checked.

| Scenario | Target | Result | Commit |
| --- | --- | --- | --- |
| `one-feed` | keeps up with 500,000/s | **Missed.** It read about 430,000/s and ended 10 s behind, in a run whose appends were slow too. Earlier runs read 490,000 to 560,000/s | 75d04a3 |
| `live-group` with one share, at 500,000/s | | Keeps up, with a p99 lag of 214 ms. We do not know why a share does better than a plain feed | 75d04a3 |
| `live-group`: 8 shares, 1.5 million/s, three sets | p99 lag under 250 ms | **Missed.** Keeps up, with a p50 of 140 ms and a p99 of 369 | bfac302 |
| The same, with only 4 cores in storage nodes and readers | | Falls 16 s behind | 75d04a3 |
| `live-group` at 500,000/s: the nodes' cores above the 9.76 with no reader, on the same VMs | 64 shares within 1.5 times one | **Missed:** 0.84 for one share and 1.94 for 64, which is 2.3 times. At 4b50144, 64 took 2.95 | 75d04a3 |
| The same with 1,024 shares | keeps up | Keeps up, for 7.2 cores. p50 179 ms, p99 366 | 75d04a3 |
| `backlog`: 32 shares, 400 million behind | 5 million/s, with the appends' p99 within 2 times | **Missed:** 4.2 million/s on average. It read 5 to 10 million/s for the first 40 s, and then slowed, we assume because the smaller shares had finished. The appends had no calm period to compare with, since two writers were still behind | f20a11d |
| `backlog`: one event of a small prefix | under 1 s | 164 ms | f20a11d |

## Payloads that pass no voter

A server must see a page's heads, since only it knows names, trims and keys. It need not see the payloads, which are 71 of the 81 bytes of an event.

| Option | Why not |
| --- | --- |
| Give gateways a copy of the names and trims | A second state machine, with its own barrier |
| The door fetches the payloads, and joins them to the server's reply | No change for clients. But the client learns the next position only after both transfers, so they stay in series with the next request |
| The server pushes pages on a stream | A door's calls have one reply each, and move between servers. A stream would need its own credit and its own failover |
| **The node holds the payloads, and the client claims them through its door** | Chosen. The chain of requests carries only heads, so several pages can be on their way |

The reference is a random secret, which a server passes on only if the reader may have every event of the block. Otherwise the server claims the block itself, and filters it.
Any failure of a claim makes the client ask for the page again without references, so a claim can cost time and nothing else. A node compresses only when the claim comes.
Blocks under 256 KiB still go with their page, as does everything from the servers' own set, and over HTTP and gRPC.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| References, and four pages in flight (3e82a64, 96a639a) | one feed, 350,000/s | 420,000/s |
| Claims on side connections (671a4e2). On the main one, requests and saves queued behind megabytes of payloads | 420,000/s | 560,000/s |
| A door keeps a feed that is behind at one server (bfac302) | a group of 8, 1.25 million/s | keeps up with 1.5 million, at a p99 lag of 369 ms |
| A feed of at most 1,024 streams asks the window's index which bundles to unpack (dc749d5) | a small prefix here, 2,593 ms | 5 ms |
| A share that is behind leaves a window for its run once that is sealed (dc749d5). Measured together with 3e82a64 | 32 shares catching up here, 145,000/s | 400,000/s |
| The cache holds all unsealed bundles for many shares (de6f506) | 1,024 shares, 20 s behind, on 13.8 cores of storage nodes | p99 lag 512 ms, on 9.5 |
| Pages are compressed in pieces of 64 KiB (d3f7a5f) | 0.95 µs and 72.9 bytes an event | 0.5 to 0.7 µs, 70.5 bytes |
| All shares read unsealed events from one node (27e60fd); 3 ms of pause for each share, not 1 (549f971); waiting pages are joined, and early ones need no barrier (19ce02b) | | not yet measured |

Commit 96a639a also asks all sets of a round at once, doubles the page, and reads a run from the node that is known to have it. A node without the run had sorted the whole window for each page, which was 22% of its time for pages.

**Why many shares collapsed.** Each share needs every bundle. The first unpacked 4 MiB and ended its page, the second passed over those and unpacked the next 4, and so on, until they were spread over more than the
cache. From then on each unpacked for itself, which spread them further: in one profile every bundle was unpacked about 20 times. We considered making the leading shares wait for the rest, and pages that end at
fixed places. Both depend on the order in which three servers happen to ask. Sealed history has no such problem, so the cache now has room for what is unsealed, and lets go of what no share has used for a second.
That costs memory: the largest node had 1.9 GiB with 1,024 shares, and 0.9 with one.

## Wrong turns

- **Early pages delivered trimmed events.** The simulation found, three times within an hour, a page that was asked for before a trim and yielded after it. One early page had always allowed that, but the simulation's
  handler takes no time, so it had never shown. Loosening the check would have changed what the release did. Dropping early pages at any trim would stop all fetching ahead while retention runs.
  So the server remembers where each stream begins in an early page, and the client has the page confirmed just before it yields it. That put a round trip in series with the handler, which joining pages spreads over up to three.
- **Fetching ahead had hardly ever worked behind a gateway.** A door deals queries to the servers in turn, so the page that one had fetched was asked of another. Nothing failed, and no CPU profile could show it.
  We first blamed the link and the saves. A temporary trace of each page's waits showed the cause in one run on one machine, and should have come first.
- **Joining pages first lost events against 3835a9c,** whose pages are not packed and so counted as empty. A review found it within minutes (8aa5cdb).
- **One set cannot take 1.5 million appends a second on these links,** whatever reads it. The scenario has three.

## What is left

- A reader of the servers' own set has no pages fetched ahead at the server, and its payloads are compressed in the server's turn.
- A feed that has caught up asks for its next page only after it has handled the last, because only such a page can say that it has caught up. So a busy share's lag is about two of those cycles.
- Shares of streams that lie in no pool each unpack every block of a run.

A lag is measured between two machines' wall clocks. We later found some of these VMs up to 250 ms apart, so lags of that size are uncertain. Rates, and the waits of appends, use one clock.
