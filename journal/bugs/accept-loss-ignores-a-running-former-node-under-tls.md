# `set accept-loss` ignored a running former node with TLS

## Found by

Two independent tests, of the core and of the operator's tools.

## How it showed

The operator started the former node, as the runbook says. The command did not name it, and gave up events that it had.

## Cause

The leader knew of a former node only if that called in. Its certificate was barred, so its calls were refused.

## Fix

The leader now [remembers former nodes, and dials them](accept-loss-does-not-ask-a-former-node-that-is-down.md). A barred node may be dialled, so it need not be admitted.

## Cost

None beyond that of that fix. It does not cover a node that left before version 6.

## Test

`TestAFormerNodeWhoseCertificateIsBarredGivesItsCopy` in `internal/server`.

An independent test of the core found it too, as `barred-former-node-cannot-give-the-last-copy`.
