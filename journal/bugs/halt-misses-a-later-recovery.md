# Disks of an epoch that was given up passed for the latest

## Found by

An independent test of the epochs, before they were released.

## How it showed

A cluster was recovered twice from the same disks. All servers then rebooted on images of the first of those epochs. A gateway had seen the
second, but the cluster did not halt. A number was confirmed twice, and the token fell.

## Cause

Two such epochs know nothing of each other, and a log that had any recovery took the other's for the one that was given up.

## Fix

A mark names its recovery's token floor, and the higher floor is the later recovery. A server's own record has that too, so no gateway is needed.
The first leader after a start with no witness logs nothing until it has looked at its record and the gateways' marks, and has polled the storage nodes.

## Test

`TestServersThatGoBackPastARecoveryHaltBeforeTheyGrant` in `internal/testing/operations`.

## Two more gaps in the halt

At version 4 the leader could not halt, so a cluster whose upgrade was not finished went on using numbers again. The halt now raises the version
(`TestALeaderHaltsAtEitherVersionWhenItsLogLacksACommit`).

A node that returned after more than 128 changes of leader was told too little of the lineage to find its fork. It took the halt's guess, and rolled a
lost trim over confirmed events. It is now told all that the state remembers, which is about 4,000 leaders. That was checked on real processes, and has no test of its own.

A second reading found two faults in the halt at version 4. A storage node that had missed a vouch under the earlier release could halt a healthy cluster in the
middle of its upgrade, and the raised version would then stop the old nodes. So a log at version 4 that had had such a vouch did not halt. And a leader that knew
of version 5, with a log that had gone back to 4, waited to commit that version before it asked the nodes, while the lanes waited for the asking. After two
seconds it went on unchecked. It now asks first. Neither was shown on real processes.

That excuse was taken out again, since it traded a stall for numbers that were used twice, and a cluster at version 5 halts for the same node anyway. Excusing only marks
from before the vouch would still be wrong after two vouches. `TestALeaderHaltsThoughAnEarlierReleaseHadAVouch` in `internal/authority/replica` covers it.
