# What reading can cost, and closing the gap

## Problem

At 3835a9c the customer's ordinary day did not hold. Between VMs one feed read 0.1 million events/s of a live 0.5, and a group of 8 read 0.36.
More than 32 shares read less. One event of a small prefix took 86 s behind 400 million others. The roofline of the event path had left reading out.

## The roofline

For one event of the lab's payloads, which has 223 bytes on average. Times are CPU time on one busy core, over pages of 7,000 events.

| Step | Time | Bytes out |
| --- | --- | --- |
| The node unpacks a bundle or a block, once for all readers | 0.24 µs | 223 |
| It compresses the payloads | 0.61 µs | 76 |
| It compresses the heads, and so does the server once it has added the names | 0.06 µs each | 10 |
| The server looks up the name and the first kept number | about 0.2 µs, estimated | |
| The client unpacks, and gives each event memory of its own | 0.79 µs | |

So the nodes need about 1.2 µs for an event, and each of the two hops carries 86 bytes. At 500,000 events/s that is 0.6 cores and 43 MB/s.
A connection between the VMs carried 30 to 130 MB/s, which is 2.9 to 0.66 µs for an event. One feed has 2 µs for each, and all the steps in series
take 3.3 to 7.8. **No single feed can keep up unless the steps overlap,** and on a link below 43 MB/s none can.

A page also has a fixed cost: a round trip to the leader for the barrier, a call to the node, and for a group a commit for the save. A group
of any size should therefore ask for a bounded number of pages a second.

The release sent about 250 bytes on each hop, in pages that were half full, and did every step in series. Each share went through every append of every bundle twice.
Worse, a page ended after 4 MiB of *bundles*, whoever had unpacked them and whoever's events they held. So with 64 shares a page had about 280 events.

These changes have been profiled on one busy machine. [readers-between-machines](readers-between-machines.md) has the rates, and revises several of them.

## Decisions

| Change | What it gains by itself | Other options |
| --- | --- | --- |
| Heads and payloads are compressed apart. If the server drops no event, it passes the payloads on untouched | 250 to 86 bytes on each hop | Compressing each hop whole costs the server 0.85 µs more. MinLZ without Huffman saves 0.22 µs and adds 16 bytes, which on these links cost more |
| The server fetches two pages ahead. A node says where a page ends before it compresses it, so the next can start on another node | The nodes and the first hop overlap with each other, the server and the second hop | Preparing the whole reply ahead would deliver events that were trimmed meanwhile. The node's answer never changes, so it can wait |
| The client asks for the next page before it handles this one, if the last took under 50 ms | The handler and the unpacking overlap with the rest | Always asking early hides a slow handler from the service, which then makes pages [too large to finish](page-sizes.md). Below one tick the service cannot tell the difference. A slower body drops the early page |
| A share asks for its next page while it saves | One commit less in series | Handling that page before the save is confirmed could repeat two pages after a crash, not one |
| A cached bundle is sorted by share once, and unpacking counts as work only for the reader that does it | A share costs what it holds | |
| Sixteen or more shares that keep up all ask the same node | In a profile, unpacking and sorting with 64 shares took 3.3 s against 0.8 s with one, since each of three nodes did all of it | Doing so for few shares would put a busy group on one node's link |
| A waiting share falls 1 ms behind for each other share, up to 250 ms | A group asks for about 1,000 pages a second, and 4,000 with 1,024 shares | The client cannot do this, since a consumer does not know the number of shares, and released clients would not |
| A cursor jumps to the next range of the prefix, or the share's next run of ids | One index page for each run, in place of all of them | |
| For a feed that is behind, the server turns the prefix into exact ranges of ids | The same for streams that are in no pool, whose names the state cannot rule out | Doing so for every feed would make each of thousands of live ones scan all names |

A page that was asked for early never says that it has caught up, since it may lack what was confirmed while the page before was handled.

**Not built at first: pages that pass no voter.** Only a server knows names, trims, skips and keys. Where a client is connected to a server's door, the two share a process, so
the path has two hops either way. Behind a gateway it has three, and the server's part is the 0.26 µs above. A gateway would need a copy of the names to save that.

Pages over HTTP and gRPC are compressed only between the node and the server, and there each name still counts as the longest possible, so that they fit 4 MiB.
