# The PostgreSQL worker skipped new events after a recovery

## Found by

An independent test of the connectors.

## How it showed

A recovery lost three events that the worker had applied, and five new ones followed. The worker applied only the last two, and
logged nothing about the others. The manual's three steps had the same fault.

## Cause

The row kept a number and no mark, so the service could not tell that the number came from a lost history. The worker also started
again after any error, which would have hidden a refusal.

## Fix

Each transaction saves the event's mark, and the claim returns it. The worker exits if its read is refused, and the manual says
how to repair the tables. An existing table gains the column at the next start. `ADD COLUMN IF NOT EXISTS` was not used, since it
takes the table's exclusive lock at every start.

## Test

`TestAStreamThatHasLostEventsStopsTheWorker` and `TestTheManualHasTheStatementsOfThisWorker` in `examples/postgres`.
