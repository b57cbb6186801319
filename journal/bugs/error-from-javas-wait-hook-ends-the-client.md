# An Error from Java's hook for waits ended the client

## Found by

A trial of the unreleased `onWait`.

## How it showed

A hook threw `NoClassDefFoundError`, as one does whose library for metrics is missing. The client failed as a whole, and stopped renewing its leases.

## Cause

Only a `RuntimeException` was caught. Anything else counted as a lost step of the client's own.

## Fix

Whatever the hook throws is logged.

## Test

`WaitsIT.anErrorFromTheHookCostsNoLease`, which failed without the fix.
