# `DriftproofDoorCutOff` could not fire for a gateway that was wholly cut off

## Found by

An independent test of the operator's tools.

## How it showed

Only `DriftproofNodeDown` fired, whose advice does not point to the network.

## Cause

The gateway [gave no metrics](cut-off-gateway-has-no-metrics.md).

## Fix

The same as there.

## Cost

None.

## Test

`TestAScrapeOfACutOffGatewayShowsThatAndNothingElse`.
