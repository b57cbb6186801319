# A leader that woke from a pause made storage nodes take their ledger back

## Found by

An independent check of clients' records under faults.

## How it showed

After the leader had been paused for 0.8 s, all three nodes of a set logged that the ledger had gone back, as after a
vouch. They disowned their bundles and drew new incarnations, which voids their receipts. The record of that run showed
no wrong answer.

## Cause

A node ignores ledgers of an earlier term. But a server stamped each with its present term, and went on sending until
its next round of work. So one that had just heard of the new term sent its old state under that term. One that was
elected again could do so before it had applied the log.

## Fix

A server stamps ledgers with the term in which it took the node on, which it does only as the leader and after applying
all earlier terms. It sends none once it knows of a later term.

## Cost

None. A server of b4c77bc still does this during an upgrade.

## Test

`TestALeaderThatWakesSendsNoOldLedgerUnderALaterTerm` in `internal/authority/controller`.
