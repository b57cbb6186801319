# `set accept-loss` ignored a running former node if that was a server

## Found by

An independent test of the operator's tools.

## How it showed

The operator started the former node, as the runbook says. The command did not name it, and gave up events that it had.

## Cause

The leader knew of a former node only if that called in. A server never calls in.

## Fix

The leader now [remembers former nodes, and dials them](accept-loss-does-not-ask-a-former-node-that-is-down.md).

## Cost

None beyond that of that fix. It does not cover a node that left before version 6.

## Test

`TestAFormerServerGivesItsCopy` in `internal/server`.
