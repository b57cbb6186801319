# A node refused a chain whose CA certificate was newer than its own

## Found by

An independent test of the operator's tools.

## How it showed

After an operator's CA had renewed its intermediate with the same key, the node exited with words about the clock.

## Cause

A node checked its own chain as of the start of its own certificate, so as to need no clock.

## Fix

If that fails, it checks the chain as of the present.

## Cost

None.

## Test

`TestTheCAsCertificateMayBeNewerThanTheNodes`.
