# Nodes accept each other's expired certificates

## Found by

A reading of the journal and the code.

## How it showed

It is in the manual. A node accepts a certificate that has expired if its own has too, or if its clock is behind.

## Cause

A node moves the time of the check into the span of its own certificate, so that no wall clock can cut it off.

## Fix

We first left it, since a node whose clock is ten years ahead sees just what a node sees ten years later. When each node went by its own clock, `TestWrongWallClock` failed for that reason.
A certificate has now expired [once most servers' clocks say so](../certificate-expiry.md).

The same reading noted that an old set-up folder can enrol a deleted server's id again. From version 4 on, the cluster
refuses to add an id that it has removed.

## Cost

A cluster stops if it is not renewed in time, or if most of its servers start with clocks that are past the certificates' end.

## Test

`TestAClusterStopsOnceItsCertificatesHaveExpiredUntilTheyAreRenewed` in `internal/server`.
