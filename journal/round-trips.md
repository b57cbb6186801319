# What still waited for round trips

## Problem

The cluster [knew its zones](placement.md), but its scenarios missed their bounds. We ran each once on a quiet machine of 32 cores with TLS, and then
looked for each cause in a smaller run on ten cores. Unless a row says otherwise, each figure below is one run.

| Scenario | Missed, with the bound | Cause |
| --- | --- | --- |
| `region-dies` | Takeovers of 17.5 s (13.5) | Dealing waited for commits |
| The same | A healthy p50 of 151 ms (135), and a longest wait of 2.5 s (2) | Jitter cost a far client a whole round trip |
| `slow-nodes` | A longest wait of 856 to 1,347 ms (300) | The same, and three more |
| `zone-returns` | A feed that stayed 10 s behind | [Its window, and two more](readers-that-catch-up.md) |
| `three-zones` | A p50 of 11.4 ms (8), and a p99 of 22.8 (20) | The machine's CPU |

An earlier run of `region-dies` had been flagged under promise 2, since its hot reader never caught up. The lab says that of any reader that is still behind at
the end. A wrong number or byte has a message of its own, and our notes of that run have none. It was from before [pages were pushed](pushing-pages.md), when a far reader got 15,000 of that shard's 50,000
events a second. In every run since, the reader has had each event, in order.

## Dealing

At most three steps of dealing were in the log at once, each of about 2,000 grants. At 60 ms that is 95,000 a second, so a region's 667,000 shards took 7 s. Commands
went one batch at a time for all doors together. Those limits keep apply free for appends, but an entry that is only travelling costs apply nothing.

| Option | Why, or why not |
| --- | --- |
| Larger steps | Each holds up appends for longer, and it changes a rule of apply |
| A higher limit for all | In one zone, a busy apply would have that many steps queued before every append |
| Follow the latest commit's time | The steps lengthen that themselves |
| **One more for each 6 ms of the term's quickest commit** | **Built.** In one zone nothing changes |

With all 2 million shards and a tenth of the workers, the longest takeover was then 11.9 s, as it had been with a tenth of the shards.

## A new client's window

A client's bound on what is in flight began at 64 KiB and doubled with each answer. It now follows the rate of the latest round trip, up to six times what that carried,
and only if answers take 40 ms at best. The cap is for a link that lets one burst through. These are the thousands of events a second in each half second of a flood, at 80 ms.

| Client | | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before, with two round trips for an append | 1 | 2 | 7 | 13 | 33 | 174 | 328 | 516 |
| Now, with three | 1 | 6 | 50 | 275 | 569 | 569 | 569 | 569 |
| Now, kept at a door in a third site, with four | 0 | 1 | 6 | 15 | 95 | 147 | 192 | 192 |
| The same, with `tcp_wmem` raised from 4 to 32 MiB | 0 | 1 | 7 | 17 | 43 | 287 | 287 | 567 |

We had [blamed our window](one-credit.md) for the far door's 190,000. It is the kernel: 4 MiB in 80 ms is about that many events, and the slow first seconds look like TCP's own
start. Compressing appends on far links would lift it, at the price of a new frame for a layout that the manual advises against. We gave the setting in the manual instead.

## Gathering appends

Once an answer took 40 ms longer than the quickest, a client sent nothing until its next answer. Nearby that costs about as much as the queue. At a distance it costs a whole
round trip, and the calm seconds of `region-dies` had a p99 of twice the distance. Through the slow gateway of `slow-nodes` an append takes 150 ms, so that rule alone used up the bound.

A client now waits for three quarters of the excess over 40 ms. Doing so behind any queue raised the model's p99 at a door short of CPU from under 500 to 570 ms, so from 200 ms on it awaits the answer as before.

That was not enough. We then logged how each append of over 300 ms had been sent, in a run of 9 s with only the slow gateway.

| Change, each on top of the last | Appends over 300 ms | Longest wait, ms |
| --- | --- | --- |
| The shorter gathering. And a set's appends that missed another set's packet no longer wait for the next, which on a starved machine had held some for 5 s | 1,242 | 965 |
| A reply that was overtaken no longer counts as a loss | 660 | 833 |
| The lab's `slow_net` keeps datagrams in order | 7 | 350 |
| A busy client that changes doors no longer sends its appends once more on the path to the old one | not counted | 297, with all four faults |

These rows still gathered for the whole excess. With three quarters of it, eight runs with only the gateway had longest waits of 245 to 277 ms. Two with all four faults, at the scenario's
full load and on tmpfs, had 283 and **355**. We did not catch that last case.

**The third row mends the lab and not the product.** Each delayed datagram passed in a goroutine of its own, which shuffled every burst. Two appends of one shard that swap places cost a second round trip,
so behind a gateway that is slow and also reorders, some appends still waited for over 800 ms. The lab [now shuffles again](bad-paths.md), and the product bears it.

## The lease that was suspended at 80 ms

The simulation reported it as "though only storage nodes have had faults". Those are not the cause: seed 117 failed in 2 of 16 runs with them, and in 2 of 16 with none. All such seeds
flood links of 0.8 MB/s a socket with appends of up to 3 MB, under leases of 1 or 2 s. A trace of each session's renewals showed two causes.

- **A consumer's confirmations waited behind its own pages.** [That is fixed.](bugs/renewals-wait-behind-own-pages.md)
- **A commit took 760 ms,** with 1.4 MB ahead of it in the log. Renewals pass the appends that wait, but not those that are already logged. Starting with a shallower log for short
  leases changed nothing, with 3 of 32 runs failing either way, since one append is that large. We thought that only a second log would end it, but [an early answer does](renewals-behind-large-appends.md).

## Three zones

With a seventh of its workers and rate, `three-zones` has a p50 of 7.8 ms and a p99 of 11.5. Two round trips and a sync are 5 ms of that. At full size the lab and the nodes keep 23 of the 32 hardware threads busy.

## Regions on real TCP

Three sites, 80 ms apart, with TLS and Linux's default buffers.

| | At 038032ff | Now |
| --- | --- | --- |
| Round trips for an append beside the leader, and elsewhere | 3, and 2 to 3 | 1.1 and 2.1 |
| More for another set | 1 | 1 |
| One shard, events/s | 48,000 | 569,000 to 690,000, and 180,000 to 190,000 through a door in another site |
| Its follower and a group | 12,000 to 28,000 events/s | They keep up with 200,000, and are 0.13 and 0.6 s behind |
| The longest wait when the leader's site is lost, with five servers | 3.5 s | 1.1, 1.1 and 1.5 s. On shared cores it was 2.1 and 3.0 |

Workers in a site with no gateways, some of whose doors were in the lost site, waited 2.2 and 2.9 s. `three-zones` sent 265 bytes between zones for an event at its full rate, and 404 at a seventh of it.

## At full size

One run each on 32 cores with TLS, at 2f05866d. None broke a promise, lost a healthy lease or left an event unconfirmed.

| Scenario | Steal | Kept | Missed, with the bound |
| --- | --- | --- | --- |
| `region-dies` | 4.5% | Takeovers of 12.0 s, and a longest healthy wait of 938 ms | A healthy p50 of 137 ms (135) |
| `zone-returns` | 1.8% | Takeovers of 11.5 s | A longest healthy wait of 1,281 ms (1,000), and the feed's lag of 12.5 s (5) |
| `thousand-nodes` | 0.2% | The longest gap | Takeovers of 14.1 s (13). The p99 rose to 7 s after the gateway was killed, and to 9 s when the killed workers returned |
| `leader-slows`, before these changes | 0% | All, with a longest wait of 337 ms | |
