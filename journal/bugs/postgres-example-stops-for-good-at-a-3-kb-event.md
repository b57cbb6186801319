# The PostgreSQL example stopped for good at an event of 3 kB

## Found by

An independent test of the clients and connectors.

## How it showed

The worker logged that an index row was too large, and took a new grant each second.

## Cause

The whole payload was in the table's primary key.

## Fix

The key has the payload's SHA-256. A table that exists keeps its old key until it is made again.

## Cost

None.

## Test

`TestTheLargestEventIsProjected`.
