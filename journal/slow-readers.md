# Readers behind a follower's slow disk

## Problem

In `harborline-shared`, appends had a p99 of 17 ms while tails lagged by 0.5 to 1.2 s and history reads took over 1 s.

## Suspects

At a tenth of the size nothing like it showed. The readers' process used 0.3 cores, a tenth of that to parse replies,
and reads were about a tenth of a server's profile. So parsing in one goroutine, large pages on one link and the read
slots did not look able to explain a second. They were not ruled out at full size.

The clue was that appends were unharmed, and that all streams on one connection lagged alike. A follower applies
only what it has synced itself, and the other two commit without it. Its readers then waited 500 ms for it before
their door tried another server, and long polls waited without any limit but their own.

Slowing one follower's syncs by 300 ms gave the same picture: 600 tails and 300 history reads a second at 10,000
events/s, on 6 shared cores.

| p99, ms | Appends | Tails | History reads |
| --- | --- | --- | --- |
| Before | 14 | 1,026 | 2,679 |
| After | 12 | 15 | 15 |
| After, syncs slowed by 60 ms | 15 | 26 | 16 |

History reads come off worse because 20 readers share one schedule. At 1,000 reads a second, they fall behind for as
long as a read takes over 20 ms on average.

## Options

- **Apply committed entries before they are synced locally.** That removes the wait. But a snapshot could then be
  ahead of the log on disk, which recovery and the witness were not designed or simulated for. Not tried.
- **Send every read to the leader.** It is the busiest server.
- **Say so, and let doors choose.** Chosen, since it decides nothing about correctness. A server that takes 30 ms
  to apply an entry that it knows to be committed calls itself lagging for 2 s. Doors then prefer another, and ask it
  also what was already waiting. If all lag, each door stays with its own.

Each burst of slow syncs still costs that server's readers about 40 ms.
