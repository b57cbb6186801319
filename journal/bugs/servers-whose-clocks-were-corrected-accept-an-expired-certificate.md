# Servers whose clocks were corrected after their start admitted an expired certificate

## Found by

An independent test of the operator's tools.

## How it showed

Two of three servers started with clocks that were two days behind, and were corrected two seconds later. A gateway whose certificate had expired 80 s before was then admitted, and the status never warned of it.

## Cause

A server told the earlier of its wall clock and of its start's time plus its uptime. So a step forward was never believed.

## Fix

A step is believed once it has lasted a minute. A wrong step on most servers can then stop the cluster, so the agreed time now also follows clocks that are put back, and such a cluster goes on by itself. [The design](../certificate-expiry.md#following-corrected-clocks) has the rules.

## Cost

If most servers' clocks step past the certificates' end for over a minute, the cluster stops until they are corrected. Before, that took a restart too, but only new certificates ended it. Each server and storage node keeps one more small file, which earlier releases ignore.

## Test

`TestAStepOfTheClockIsToldOnceItHasLasted` and `TestAClockThatWasCorrectedRefusesAnExpiredCertificate` in `internal/net/security`, and `TestAClusterThatWrongClocksHaveStoppedGoesOnOnceTheyAreRight` in `internal/server`.
