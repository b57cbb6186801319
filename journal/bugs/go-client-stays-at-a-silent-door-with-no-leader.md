# A Go client stayed at a silent door while the cluster had no leader

## Found by

The simulation. It was not shown on real processes.

## How it showed

A client's connection fell silent for good while the cluster was halted. Its `Status` and `Vouch` failed for over a minute, though three other doors answered.

## Cause

A standby took over only if it had a leader.

## Fix

After 10 s of silence, any standby that answers takes over. That is far longer than an election, in which moving would gain nothing.

## Cost

None is known.

## Test

`TestADoorWithNoLeaderTakesOverFromOneThatStaysSilent` in `internal/client/holder`.
