# The vouch of an absent server started a later recovery

## Found by

A review of the fix for [a vouch that was never needed](unused-vouch-starts-a-recovery-much-later.md).

## How it showed

A server went down right after its vouch, and the others went on without it. It returned during a later power cut, and a recovery began with the old options,
though all five disks were sound.

## Cause

The vouch erased what the server knew of its own loss. Only its mark still forced an epoch, so that was saved, and lasted until the server heard a leader.

## Fix

[A vouch now lapses](../lapsing-vouches.md) when its server stops, hears a leader, or has not heard a majority without a leader for 10 s. The server is then as unsure as before.

## Cost

An operator must vouch again for a server that restarts or is cut off before the recovery begins. No format or message has changed.

## Test

`TestTheVouchOfAnAbsentServerStartsNoLaterRecovery`, `TestALapsedVouchHidesNoLoss` and `TestAVouchLastsWhileAMajorityWaitsForTheNext` in
`internal/authority/consensus`, and `LAPSES_SURE` in `models/epoch.pml`.
