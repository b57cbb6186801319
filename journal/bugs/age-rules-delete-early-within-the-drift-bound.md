# Age rules deleted early, even with every clock within the drift bound

## Found by

A review of the open losses of 0.6.0, and the tests that were written for it.

## How it showed

1. With all three clocks 8.3% fast, a rule of 150 s deleted an event after 144 s.
2. Beside one frozen follower and one that was cut off, a fast leader's time counted in full.
3. Each election and each restart of a follower gave a fast leader a lead of 3 s anew. With a restart every 3 s, 30 s counted as 60.

## Cause

Leases allow for the drift bound, and age limits did not. The simulation and the audit both excused a tenth. [The earlier fix](fast-clock-still-deletes-a-fifth-early.md) let a frozen clock abstain, and began each
follower's account with 3 s of credit.

## Fix

- Credit is only earned. It begins at zero, and grows by what the follower's clock has moved. A frozen clock then needs no rule of its own, so abstentions and objections are gone.
- The leader loses time until its credit covers the longest gap between two answers, which is about two heartbeats after an election. It keeps at most 1 s.
- `MostCounted` gives the most service time that a real duration can count for: the drift bound, a thousandth, that second and one tick. An age limit is that long.

| Other way | Why not |
| --- | --- |
| Only add the drift bound, and let a frozen follower back nothing | It leaves the third case, and a limit under 10 minutes still ran out early after one election |
| Add 3 s to each limit | Any number of elections may fall in an event's life |
| Count time only afterward, when an answer has backed it | A tick would then count time from before a renewal, which promise 5 forbids |

If a majority's clocks are all fast beyond the bound, the cluster's inputs are those of a longer time. That is now an assumption.

## Cost

With right clocks and the default bound, events are kept a tenth and 1.25 s longer. No lease ends while a leader hears no other running clock, which takes two faults among three servers, and has joined the known issue of the slow clock.

## Test

`TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted` and `TestAFastLeaderCountsNoMoreThanAnAgeLimitAllowsFor` in `internal/authority/consensus`, and
`TestClocksAtTheFastEndOfTheDriftBoundDeleteNoEventBeforeItsAge` in `internal/testing/nodesim`. The Spin models need no change, since a tick could already count for less than the time that had passed.
