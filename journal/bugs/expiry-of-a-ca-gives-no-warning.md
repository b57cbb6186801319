# A CA that expired before the node's certificate gave no warning

## Found by

A reading of the code.

## How it showed

With a CA or an intermediate of the operator's own that ends first, the log and the metric named the later end, though clients would refuse the node at the earlier.

## Cause

`Node.Expires` looked only at the leaf.

## Fix

It gives the end of the longest-lived path to a trusted root.

## Cost

None.

## Test

`TestANodeExpiresWithItsCA` in `internal/net/security`.
