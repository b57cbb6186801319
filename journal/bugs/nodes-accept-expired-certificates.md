# Nodes accept each other's expired certificates

## Found by

A reading of the journal and the code.

## How it showed

It is in the manual. A node accepts a certificate that has expired if its own has too, or if its clock is behind.

## Cause

A node moves the time of the check into the span of its own certificate, so that no wall clock can cut it off.

## Fix

There is none that keeps the promise on clocks. A node whose clock has stepped ten years ahead sees just what a node
sees ten years later. If it refused in the second case, a step of the clocks would stop the cluster in the first. A node
with a valid certificate and a right clock does refuse every expired one.

The same reading noted that an old set-up folder can enrol a deleted server's id again. From version 4 on, the cluster
refuses to add an id that it has removed.

## Cost

None.

## Test

The expected failure `record/nodes-with-expired-certificates-accept-each-other`.
