# Far zones elected a leader by its id, and not by the operator's preference

## Found by

`TestTheLeadGoesHomeAndReturnsThere`, once it had its first bounds again.

## How it showed

With 80 ms between zones, the first preferred zone lost power. In about one run of 16, a server of the third zone won though the second's had the same log.
It led for 3 s, and a second election followed.

## Cause

Servers campaign 40 ms apart, in the order of their zones. At that distance two campaigns overlap, and the one with the higher id gave way, whatever its zone.
The test had been eased on the belief that only a longer log could have this effect.

## Fix

One function gives the order, both for the turns and for giving way. That alone left 7 of 128 runs failing, since a reset connection can tell the third zone
of the loss first. So for its first second without a leader, a server also grants no pre-vote to one in a worse zone that has the same log, and campaigns at once.

## Cost

Such an election takes half a round trip longer, or up to a second if the preferred server cannot win. During a rolling upgrade two servers may disagree about the order, which can add up to a second to an election.

## Test

That test, which now lets the dead leader's last messages arrive. A longer log in the third zone has a test of its own.
