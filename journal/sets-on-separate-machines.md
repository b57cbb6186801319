# Storage sets on separate machines

`five-million.toml`, with TLS: 40,000 workers on 80 connections, and 2 million shards with a skew of 0.9. Three servers and 12 storage nodes had VMs of 8 cores,
and 20 gateways and 20 hosts of workers VMs of 4. Traffic goes through tunnels. At any time a few VMs lost 2 to 4 cores' worth to their hosts, and not always the same ones.
Every figure is one run, of a build that also logged each step's time. Rates without faults are the workers' own counts over 13 to 25 s, and were not read back.

## The limits, in the order in which we met them

| Code | Offered | Confirmed, millions a second | What held it back |
| --- | --- | --- | --- |
| At first | 5 | 3.0 and 3.4 | Eight unsealed windows. A sort took 3 to 4 s and a check 1 to 5 s, so sets refused bundles while their nodes were a third busy |
| 24 windows, sorts on several cores, four checks at once, answers written in the background | 5 | 4.4 | The leader's apply goroutine, at 2.2 million appends a second |
| Huge pages, one look-up of the extent, secrets checked between stretches of entries | 6 | 4.9 | The same, on a leader that lost 2.3 cores to its host |
| The same, with that VM replaced | 7 | 6.0 | The same: 3.2 million appends a second, but 1.4 to 1.9 while a snapshot was open |
| Snapshots in larger pieces, and secrets left in the log while apply hardly rests | 10 | 7.2 | Storage nodes' disks, and sealing |

**Appends count, not events.** An overloaded cluster gets larger appends, so it confirms more events. When it keeps up at 5 million events a second, two events in three are
an append of their own, since most shards are quiet. That is 3.4 million appends a second through one goroutine, which takes 3.6 at best on these VMs.

## Apply

| Change | Its own gain |
| --- | --- |
| Answers go out from another goroutine unless the entry is one of the last two at hand | From 18% of apply's CPU to 5% |
| A bundle looks its extent up once | It was 10% of apply's CPU, and no longer shows |
| Huge pages under the shards' table | The loops that only load records fell from about 110 ns an append to 85. The hosts' own pages are probably small |
| Secrets are checked only between stretches of 16 entries | Not measured alone. Before, apply took 480 ns an append, of which only 335 were CPU |
| A busy server writes 16 pieces of a snapshot at once | The worst second of each snapshot rose from 2.1 to about 2.7 million appends, together with the next change |
| Secrets stay in the log while apply is idle for under a tenth of the time | The leader took 280 ns an append where followers took 190. It now takes about 250 |

- **Wrong: leave the secrets in whenever entries wait.** One run gained, and the next fell to 1.9 million appends a second with apply half idle. There the entries waited for
  the link to the followers, and secrets make an append 21 bytes in place of 13. So the rule now asks whether apply itself is the limit (`replica/applyload.go`).
- **No clear gain: the index of a shard's last append inside its record,** which makes that 72 bytes and saves a miss in the address cache. It gave 125 to 140 ns against 130 to 155, and was taken back.
- **Not needed: several connections from a door to a storage node.** With 20 doors each link carries 5 to 10 MB/s.
- **Not tried then: applying different sets' bundles on different cores.** It [has since been built](parallel-apply.md). Merging a shard's appends within a bundle would not help the quiet shards, which are most of the cost.

## One, two and four sets

Each was offered more than it carries, for 25 s after 5 of warm-up.

| Sets | Offered | Confirmed, millions a second | Windows sealed a second |
| --- | --- | --- | --- |
| 1 | 2 | 1.94 | 1.25 |
| 2 | 4 | 3.56 | 2.65 |
| 4 | 10 | 7.23 | 6.1 |

A window holds about a million events, and a set may have 24 unsealed. So the third column is what a set takes for half a minute, and the fourth is nearer to what it sustains.
One node of the single set lost 4.4 cores to its host. In the runs at 5 million, each set sealed what it was sent.
A storage node takes in about 120 bytes an event and writes 145. The VMs' disks wrote 290 to 860 MB/s, and single nodes' bundle logs fell behind by up to 2.6 s.
Some of that was the first touch of memory: a write of 45 MB to the page cache took 0.2 to 0.3 s, and its sync 0.03.

## Five million with faults

A storage node is killed at 15 s and the leader at 40 s, each for 10 s. **The bound of 1 s on a wait is missed in every run.**

| Code | Offered, connections | Confirmed a second | Longest gap | p50, p99, longest wait | History |
| --- | --- | --- | --- | --- | --- |
| Before the last two changes to apply | 5 million, 80 | 4.65 million | | The backlog grew throughout | Not checked; we stopped the read-back |
| All of them | 5 million, 80 | 4.71 million | 412 ms | 97 ms, 52 s, 63 s | Clean: 307 million events read back, and the same in every copy. 17 million were never confirmed |
| All of them | 4 million, 400 | 3.92 million | 34 ms | 79 ms, 5.1 s, 10.2 s | Clean: 256 million. 3.6 million were never confirmed |

The third row is another load, run to see what does fit. It does not stand in for the second. Neither checked run lost a lease or had a second election.

- **The faults themselves are short.** The storage node's death hardly shows, and the leader's held a bundle for at most 756 ms. But with apply nearly full, its backlog raised the p99 to 1.5 s at 4 million.
- **At 5 million a few connections fell behind for good.** Bundles waited 20 to 150 ms for apply, and a client's window of 3.5 MiB then carries less than its share. The slowest hosts ran 10 to 20% short.
  Clients pick doors at random, so one gateway carried 170 MB/s, its tunnel's limit, and another 11. A client does not leave a door that is merely slow. The top shard of this skew also has 150,000 events a second, which with its neighbours is all that one connection carries here.
- **At 4 million the cluster kept up for 53 s, with a p99 of about 200 ms in most seconds and 1.6 s in the worst. Then one set reached its 24 unsealed windows,** after its nodes had been slow all along. It refused bundles for about 2 s.
  Clients answer `Busy` by slowing the whole connection, so all four sets fell from 2.9 million appends a second to 83,000. A full set now [answers as a stopped one](stopped-sets-and-clients.md#a-full-set), which we have not run at this scale. **Still open:** a set should slow its doors before it is full.

The nodes spent 10 µs of CPU on an event at 5 million, 6 of them in storage nodes and 0.5 in the leader.

## The lab

- A server answers a read of a set from any one of its nodes, so the read-back alone would not find a bad copy. Every node therefore also sums up all that it stores, as for `verify`.
- The first count of written bytes came from each process, and gave 1,338 an event where the files account for about 500. We take it that large pages in the cache count whole for each small write. The lab now reads the device's counter, which these runs did not have.
- Reading 300 million events back takes six minutes, even in three slices. A feed's shares interleave the shards, so each share unpacks nearly every block, and more shares do not help.
