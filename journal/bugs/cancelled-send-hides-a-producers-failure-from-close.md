# A cancelled Send hid a Go producer's failure from Close

## Found by

An independent review of the code.

## How it showed

A producer's key was revoked while it had events. Its next `Send` had a cancelled context and reported only that, and `Close`
returned nil.

## Cause

`cmp.Or` evaluates all its arguments, and one of them marked the failure as reported.

## Fix

The failure is asked for only when it will be returned.

## Test

`TestACancelledSendLeavesAProducersFailureToClose` in internal/testing/client, and `ACloseReportsAStoppedProducer` in
clients/conformance, for all four clients.
