# One fast clock made an age rule delete young events

## Found by

An independent test of the core.

## How it showed

The leader's clocks ran nine times as fast, and the other two servers' were right. A rule of 5 minutes deleted a confirmed event after 40 s, while the status said healthy.

## Cause

Service time came from the leader's clock alone. The cap on a tick bounds a step, but not a rate.

## Fix

Each answer to a heartbeat carries the time on the follower's clock, in a field that release 0.5.0 leaves empty and ignores. The leader counts its own time only as far as a majority's clocks back it, with a slack of a quarter and a lead of 3 s. Two clocks at opposite ends of the default drift bound differ by 22%, so sound clocks never meet the rule. It also keeps a fast leader from ending leases much too early.

Our first form stopped charging a follower whose time was used up. Two followers that answered in turn then added their times together, which only the whole-node test showed.

| Other way | Why not |
| --- | --- |
| Stop the sweeps while the clocks disagree | Service time has moved on all the same, so the next leader deletes the events |
| Hand the lead over | A fast clock also wins elections, and may be in the preferred zone, so the lead would move to and fro |
| Let a frozen follower hold time back | With the third server down, no lease would ever end |

## Cost

If the clocks of a majority run slow, leases end later than they did, which delays a takeover. A test of this fix showed that one slow follower is enough while the third server is down: at a rate of 5%, a lease of 3 s stood for over 40 s. Two clocks cannot tell which is wrong, and trusting the leader's would delete events in the opposite case, so that is a known issue. A fast leader still deleted up to a fifth early, and without bound beside a frozen follower, until [a second fix](fast-clock-still-deletes-a-fifth-early.md).

## Test

`TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted` in `internal/authority/consensus`, and `TestALeadersFastClockDeletesNoYoungEvent` in `internal/testing/nodesim`. The Spin models need no change, since a tick could already count for less than the time that had passed.
