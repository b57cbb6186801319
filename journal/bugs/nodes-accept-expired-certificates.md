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

The refusal was tried later, by no longer moving the time back to the end of the node's own certificate. The trial's three servers then
never became ready, and `TestWrongWallClock` failed for a node that starts with its clock far ahead. Those two nodes have the same
files and read the same time, so no rule can refuse one and admit the other.

Nor can other evidence part them. The other nodes' clocks may be wrong in the same way, as when all follow one time server. Running time
is no help, since the trial's certificates expire while every server is down. It would show the expiry to a node that runs through it, but that
node's only remedy is to stop the cluster, and the next restart would undo it.

The same reading noted that an old set-up folder can enrol a deleted server's id again. From version 4 on, the cluster
refuses to add an id that it has removed.

## Cost

None.

## Test

The expected failure `record/nodes-with-expired-certificates-accept-each-other`.
