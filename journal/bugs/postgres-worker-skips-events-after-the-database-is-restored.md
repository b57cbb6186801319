# The PostgreSQL worker skipped events after the database was restored

## Found by

An independent test of the connectors.

## How it showed

PostgreSQL was restored from a base backup while a worker and a consumer were idle. Both applied the next event, and neither
applied the three before it again.

## Cause

A transaction compared only the token. The code counted on an error when the database restarted, but the pool replaces a dead
connection in silence.

## Fix

The update also compares the previous number or position. If it changes no row, the worker claims again, and goes on from the
database's record. This costs nothing. An idle worker notices only at its next event.

## Test

`TestEventsThatTheDatabaseHasLostAreAppliedAgain` in `examples/postgres`.
