# A fast clock still made an age rule delete a fifth early

## Found by

It was left over from [the first fix](fast-clock-of-the-leader-deletes-young-events.md).

## How it showed

A leader whose clock ran a fifth fast deleted events that much too early. Beside one frozen follower there was no bound, though the third server's clock was right.

## Cause

The leader's time could run a quarter faster than a majority's, so that no clock within the drift bound would be held back. But holding time back is always safe, so that slack bought nothing. And a follower that gave no reading backed any rate.

## Fix

- The slack is now a thousandth. An age limit is lengthened by a 160th, which from 10 minutes on covers both that and the lead of 3 s. The sweeps take finer steps, so an event is still kept at most a sixteenth longer.
- A follower that is frozen, or runs release 0.5.0, makes up a majority only while no other that answers has run out of time.
- With so little slack, a follower never pays off a debt, so it must get no false one. It now sends its clock's own reading, where a pause had counted for at most a second. A restart clears its debt,
  and the cap on a debt applies only after an answer has been credited.

Lengthening each limit by a quarter would have been simpler, but would have kept every cluster's events that much longer.

What remains is a known issue. A leader that hears no other running clock has nothing to go by, as in a cluster of one server: a fast clock and a slow world look the same to it. Stopping time instead would end no lease.
Each election, and each restart of a follower, also gives a fast leader its lead of 3 s anew.

## Cost

If the leader's clock is the fastest, leases now end by the pace of a majority's, as they would under another leader. Sweeps by age are an eighth more frequent.

An independent test found one more cost. One follower's slow clock now holds time back also while the third server is frozen, or runs release 0.5.0 during an upgrade. At a rate of 5%, a lease of 3 s stood for over 40 s,
where it had ended after 3.5 s. The leader sees the same there as when its own clock is fast, so counting the third server for it would bring the early deletion back. We kept the stall, and widened its known issue.

## Test

`TestOnlyALeadersClockThatOutrunsAMajorityIsDiscounted` and `TestFollowersThatWereAwayHoldNoTimeBack` in `internal/authority/consensus`, and `TestALeaderThatIsAFifthFastDeletesNoEventBeforeItsAge` in `internal/testing/nodesim`.
