# A holder that was lost inside a statement kept its row locked

## Found by

An independent test of the connectors.

## How it showed

A holder's machine was lost when PostgreSQL had a statement's parameters but not its closing message. The next holder's claim
waited for the whole 70 s.

## Cause

The example and the manual relied on `idle_in_transaction_session_timeout`, and such a session does not count as idle.

## Fix

Before a claim, a worker ends every session of its own user and application whose transaction is older than the deadline. Their
workers have given those up already. It costs one more query for each grant.

`transaction_timeout` does the same, but only from PostgreSQL 17 on. Finding the blocker through the row's `xmax` would miss a
first claim that has not committed, and `pg_blocking_pids` would need a second connection.

## Test

`TestAClaimEndsATransactionThatIsStuckInAStatement` in `examples/postgres`.
