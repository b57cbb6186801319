# Slowing doors to the pace at which a set seals

## The problem

Apply refuses a set's bundles once 24 windows are unsealed. An overloaded set ran at full speed until then. After that it stored bundles that were then refused, clients backed off
and sent them again, and the set confirmed well under what it could seal.

Doors already give [credit](credit.md) by what they have unanswered. So anything that slows a set's answers slows its clients, with no refusal. The question was where to slow them.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why or why not |
| --- | --- |
| A storage node delays its receipts | It needs no new message. But a bundle counts only for two windows, so the delay that many doors need makes bundles too old. Set 0 has no receipts |
| The leader holds heads back, at the measured pace of sealing | It knows the most. But the bundles age there just the same, and for set 0 it would hold their bytes |
| The leader gives each door a share of the measured pace | It needs an estimate of the pace and of each door's demand, and each estimate can be wrong |
| **Each door limits its rate by the set's backlog alone** | Chosen. A bundle waits before it has a name, and nothing is estimated |

## The curve

The layout that doors get at each cut and each seal now has the backlog. Up to 8 windows there is no limit, since a set at full speed has nearly that many at work.
From there one door's rate is 1 GiB/s, and it halves every two windows, to 32 MiB/s at 18. It then falls by a factor of 2.8 for each window, to 64 KiB/s at 24.

The backlog is the integral of what is sent less what is sealed, so it settles wherever the doors together send what the set seals. With an exponential curve, a window more or less
changes the rate by the same factor for any number of doors. The curve is gentle where most clusters settle, since each seal is a step of one window. A test runs 1 to 100 doors against a model of a set.

## Measured

Three servers and one set ran as real processes, scaled down 32 times: windows of 8 MiB, the curve to match, and a pause of 4 s in each sort. The pause fixes what the set seals at
about 27,000 events/s, whatever the machine does. Blocks offered 52,000 events/s for 110 s. There was one run of each.

| Once the backlog has built up | No brake | Brake |
| --- | --- | --- |
| Confirmed, on average | 18,000/s | 27,000/s |
| The worst and the best 5 s | 10,000 and 30,000/s | 25,000 and 29,000/s |
| Leases lost | 0 | 0 |

## What is left

- It has not been run at full size, or with a set that is short of CPU or disk bandwidth.
- Only sealing brakes. A set that seals and cannot merge says so in the status, and goes on at full speed. A fault in merging would otherwise slow appends that it does not endanger.
