# `set accept-loss` counted the events of a history that the log had lost

## Found by

The simulation, at seed 2549.

## How it showed

Every server's log went back, and one entry of the old log had no bundle left. `set accept-loss` ran in the first seconds, and reported that nothing was lost.
Reads of that stream then went on waiting.

## Cause

A survey asked only that a node's ledger reach an index. Three nodes still had the lost history's ledger, which was longer. They offered its runs, which
had other events under the same numbers, and set them aside a moment later.

## Fix

A survey names the digest of the last verdict too. A node waits until its ledger has that verdict, and otherwise refuses.

## Cost

The request has one more number, which earlier releases ignore.

## Test

`TestANodeWithTheLedgerOfAnotherHistoryIsNotSurveyed` in `internal/storage`.
