# What the machine adds to an append, and the wake-ups that we kept

## Problem

Release 0.7.0 had a p99 of 11 to 12 ms in `harborline`, against a target of 10, and a median of 6 against 5. A review of the design proposed to shorten the door's reader of
results, to remove four wake-ups, and to look at writes that are too large for [the record's slot](one-sync-for-each-commit.md). **We built each of these, none gained, and the product is unchanged.**

## Method

[`commit-by-turns.diff`](patches/commit-by-turns.diff) has the tracer and every variant. It applies to "journal: say how readers catch up, and why a group fell behind". Its variants are for timing, and are not safe to run a cluster on.

```sh
go build -o . ./cmd/driftlab ./bench/where && go build -o xpsum ./internal/xp/sum
ALL=free internal/xp/run.sh full 18 'a;pin=1;pin=3'                                         # variants in shuffled turns
ALL=free FACTORS=nap,dgo,w7,w9 internal/xp/run.sh full 40 a && python3 internal/xp/fit.py   # each on or off at random, and a regression
```

All runs are `harborline` at full size with TLS, on a VM of 32 cores. Turns last 200 to 400 ms. These runs end without the lab's check of the history.
**Nine of the 14 runs with a regression had 3 to 27% steal.** Three of the others were spoiled by the variant `w5`, and one was pooled with noisy runs, so the quiet figures rest on one run.

## What the machine adds

| Run, with no steal | Variant | p50, ms | p99 | The turns' usual p99 | The nodes' threads that wait for a core |
| --- | --- | --- | --- | --- | --- |
| 1 | Any process on any core | 5.81 | 11.5 | 10.4 | 5.7 |
| | The nodes on 19 cores, and the lab on 13 | 5.21 | 9.5 | 8.4 | 4.1 |
| | **The servers on 10, the gateways on 9, and the lab on 13** | **5.07** | **8.6** | 8.1 | 4.6 |
| 2 | Any process on any core | 5.85 | 11.9 | 11.7 | 6.3 |
| | **No syncs** | **4.05** | **8.0** | 7.6 | 4.9 |

So sharing cores with the lab costs 0.7 ms at the median and 2 to 3 at p99. **That is a measurement and no gain:** the scenario still runs unpinned. An earlier try gave the lab 11 cores, on which it fell behind, and the p99 was 28 to 30 ms.

In the kernel's trace, ten cores were idle on average. Still a quarter to a third of the nodes' threads that became ready had to wait for a busy core, most often behind a process of the lab. That took 0.1 to 0.5 ms on average and mostly 1 to 4 at p99,
against 0.025 and 0.5 on an idle core.

## The proposals

Each row is a change by itself. The quiet run had 194 turns, and standard errors of 2.4% at p50 and 4.1% at p99. The four busy ones had 7.5 to 17% steal, a median of 18 ms, 875 turns, and errors of 2.4 and 2.8%.

| Variant | Quiet: p50, p99 | Busy | What the stages showed |
| --- | --- | --- | --- |
| The door's reader hands all of a result to another goroutine (`dgo`) | -0.4%, +0.6% | -0.6%, +3.4% | The wait behind earlier results is 0.08 ms shorter. The gateways take 0.13 µs more for an event |
| Whichever sync ends last reports the write (`w7`) | -0.6%, +1.3% | +0.3%, +0.2% | Nothing |
| The leader applies small batches in its reader (`w9`) | +4.0%, +5.1% | -2.0%, 0.0% | Waking apply is 0.02 ms shorter |
| The round's alarm is 0.5 ms later, so that a bundle begins the round (`w3`) | | +1.1%, +1.3% | Bundles already begin most rounds, since over four come in each gap |
| A follower writes in its reader (`w5`) | +1.7 ms, +3.2 ms, in other quiet runs | | A write outlasts a gap, so the rounds queue in the socket and no longer share a write |
| The record is written past the page cache (`direct`) | -0.7%, -2.2% | +3.7%, +3.5% | Nothing |
| Rounds are 1.2 ms apart (`gap`) | +3.9%, +5.5% | -6.0%, -5.6% | The wait moves from the follower to the leader. In three other busy runs it lost 11 to 14% |
| The door's loop sleeps on its own thread, so that another watches the network (`nap`) | -0.8%, -2.6% | -0.4%, -3.8% | 2,000 more sleeps a second |
| Six threads in a gateway, and not four | | -4.1%, **-10.8%** | It costs 0.3 µs. We did not compare it with [the rule](threads.md), which adds threads on a busy host by itself |

**We had read the door's stage wrongly.** "Behind earlier results" is the longest stage of a fifth to a third of the slow bundles, but it also counts the time until the reader wakes for the earlier result. With almost no work left in the reader, over half of it remained.

**We nearly kept `nap`.** It seemed to gain 8 and 14% in two series on busy hosts, at about two standard errors, among a dozen variants each. A third series and the quiet run showed nothing.

These too gained nothing clear, in noisy runs: waking Go's monitor thread less often, yielding the core between sockets, sending no answer from the reader itself, and holding a round while the leader's own write lasts.

## Does a large write turn one stall into several?

**No.** On a quiet host 60 to 100 of the three servers' writes in a second exceed the slot, which is about 3%. When *every* write took its two syncs in a row, the median was 6.13 ms and not 5.85, and the p99 12.1 and not 11.9.
The second sync adds 0.3 ms, in which 17 KB arrive, so it cannot by itself keep the next write above 128 KiB.

On a busy host 250 to 440 writes a second are that large. With slots of 1 MiB the wait for the record was then 0.53 ms shorter, but the log's sync 0.23 longer, and the disk took 92 MB/s more. The whole wait changed by -1.8% at p50 and +1.7% at p99. The slot stays.

## The rare long stall

No calm run repeated the p99 of 497 ms, so its cause is still unknown. The longest waits of quiet runs were 135 and 143 ms, in two runs without the tracer. `bench/where` now ends with the stages of the slowest appends that the doors logged.
