# A fast leader ended its wait before a gateway that knew better called

## Found by

An independent test of suspicions that had no script. A test had shown it earlier, and had been eased.

## How it showed

All servers came back from images, with clocks a tenth fast. A gateway that knew better could reach them again 5 s after the election, and the leader confirmed a number again at 5.5 s.

## Cause

The wait was 6 s on the leader's own clock, and a gateway that is cut off dials about once a second.

## Fix

The wait is 7.5 s of real time, to which the leader adds the cluster's drift bound, as it does to the minute for a silent storage node. The assumption now says from when a node must be able to reach the leader, and no longer when it must call.

## Cost

After most servers have rebooted, service resumes 2.25 s later than it did.

## Test

`TestTheLeaderWaitsForAGatewayThatNoOtherKnowsOf` in `internal/testing/nodesim`. It mutes the gateway for 5 s again, and so do the two tests beside it. `NO_CUT` in `models/inquiry.pml` is the old rule.
