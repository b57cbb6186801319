# A PostgreSQL worker that was cut off from the database kept its lease

## Found by

An independent test of the connectors.

## How it showed

The holder's packets to PostgreSQL were dropped. For the whole 75 s it kept its lease and logged nothing, while a sound worker
waited.

## Cause

Its calls had no deadline, and pgx sets none.

## Fix

Each claim and each transaction has one lease time, and the manual's third step says so. A transaction that needs longer now
fails, so such a worker needs a longer lease.

## Test

`TestAWorkerGivesUpIfTheDatabaseIsSilent` in `examples/postgres`.
