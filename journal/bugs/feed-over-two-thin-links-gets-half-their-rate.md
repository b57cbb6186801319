# A feed over two thin links gets half their rate

**This is open.**

## Found by

The simulation, in seeds 580 and 4300072 with 80 ms between zones and sockets of 64 KiB.

## How it showed

After a recovery or a restore, one step reads every stream and then the whole feed, and has 75 s for both. Seed 580 missed that in 2 of 4 runs, and seed 4300072 in 1 of 4.
Seeds 4300083, 5300187 and 5300245 passed 4 of 4 each. No lease was suspended in any of these runs.

## Cause

Nothing stalls. In a trace of seed 580, the streams had 49 MB, which was 31 MB on the wire. They took 41 s, and so did the feed. That is 0.75 MB/s, where a link carries 1.6 MB/s.
Each page crossed two such links, from the server to the gateway and from there to the client. A door passes a page on only once it has all of it, and a feed
[stops asking ahead](../checking-a-release.md#the-simulation) when pages are that slow. So only one link is busy at a time.

Whether a run misses the bound depends on how much it has stored, and on the zones of its doors. The failed run of seed 4300072 read its streams in about 38 s, and was in the feed when its time ran out. It was not traced further.

## What was weighed

The feed [no longer gets any page twice](feed-on-a-thin-link-gets-four-pages-twice.md), which helps little here. A door could pass on the parts of a page as they come, or a server could remember early pages for longer. The first is a redesign of the read path for speed, and the second lets abandoned pages fill
its bounded memory. A longer bound would make the simulation less strict.

## Cost

None, since nothing was changed.

## Test

`TestKnownBugAFeedOverTwoThinLinksGetsHalfTheirRate` in `internal/testing/nodesim`. A feed that one link could carry in 50 s takes 103 s through a gateway, and 51 s without one. Neither seed is in the fixed set.
