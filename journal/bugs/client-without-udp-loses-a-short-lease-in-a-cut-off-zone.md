# A client without UDP lost a lease of 3 s when its zone was cut off from the leader's

## Found by

The last check of the promises before release 0.5.0, once. A story in the simulation then showed it in 1 run of 32, and suspensions in 17.

## How it showed

The zone lost only its link to the leader's, soon after an earlier cut had healed. The client could reach working doors in the third zone throughout.

## Cause

It first [dialled the servers of its own zone](zone-that-loses-its-link-to-the-leaders-waits.md). Once it had a good standby, it still needed a new bad answer from
its own door before it would move, and it probed that door only every 800 ms by then.

## Fix

A client whose door is cut off probes it as soon as a standby connects. With only the order of the dials changed, 5 of 48 runs had a suspension. With both, none of 60 had.

## Cost

One more probe for each such connection.

## Test

`TestANewStandbyTakesOverAtOnceFromADoorThatIsCutOff`, and `TestAZoneThatKeepsLosingItsLinkToTheLeadersLosesNoLease` in the simulation.
