# A stopped set kept clients from settling appends to the shards of sound sets

## Found by

An independent test of leases.

## How it showed

A worker lost its blocks in two sets while one set was down. `Flush` returned for none of the sound set's blocks until the other was back.

## Cause

A client settles all its lost leases in one call. The server failed the whole call if one lease needed a set that did not answer, and all three clients repeated that call unchanged, so leases that were lost later waited too.

## Fix

The server asks the sets side by side. If it has settled any lease, it answers the others as not yet ended, once they have failed or a second has passed with no progress. If it has settled none it still fails, so that the door tries another server. After such a failure the clients make a new call, with the leases that were left out first.

## Cost

A call with a silent set takes a second longer than its other leases need. The server's part helps released clients too.

## Test

The conformance rule `AStoppedSetHoldsUpNoOtherSettling`, and `TestALeaseThatCannotBeSettledHoldsUpNoLaterOne` in `internal/client/holder`.
