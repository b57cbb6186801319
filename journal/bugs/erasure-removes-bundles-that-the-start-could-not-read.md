# An erasure removed bundles that the node's start had failed to read

## Found by

An independent reading of the code. It was then shown in a unit test, and not on real processes.

## How it showed

Reads failed while the bundle log was opened, and worked afterward. A purge then removed a segment with a later bundle in it.

## Cause

A purge moved only the bundles that the start had found. An erasure waits for those that the node's ledger names, so only a bundle
whose verdict had yet to arrive could lose this copy.

## Fix

A purge scans such a segment again first. What it cannot read then either counts as damaged. Keeping the segment would let one bad
sector stop every erasure.

## Cost

None.

## Test

`TestABundleOutlastsAFailedRead`.
