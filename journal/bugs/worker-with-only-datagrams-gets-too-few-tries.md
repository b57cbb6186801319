# A worker got too few tries to renew, and too late on its connection

## Found by

A story of `nodesim` that failed in one run of 100, traces of `thousand-nodes`, and two expected failures.

## How it showed

A worker whose TCP was blocked was suspended after a revocation, on a network that lost and delayed datagrams. Workers of a crowd lost their leases while starved doors dropped datagrams.

## Cause

Late answers and an empty allowance stretched the time between tries to a third of the lease. After a revocation a client asked for a new pass only when a notice came, and used that pass only at its next try.
A crowd's tries all went by datagram, and its connection was judged only from when one had gone there.

## Fix

[One schedule](../one-rule-for-renewals.md) that the allowance has no say in. The other clients renew on their connections only, and so did not have the fault.

## Test

`TestAWorkerWithOnlyDatagramsKeepsItsLeaseThroughARevocationAndLosses`, `TestACrowdKeepsItsLeasesIfACertificateIsRevokedWhileAllGatewaysAreCutOff` and
`TestACrowdWithoutUDPLeavesADoorThatAnswersOnlyProbesInTime` in `driver`, and `TestACrowdsThirdTryTakesTheConnection` in `holder`. Each failed without the fix.
