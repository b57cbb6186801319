# A recovery ignored the record of a server with no data

## Found by

An independent test of epochs and recoveries.

## How it showed

Only the record of an emptied server knew of a lease of two minutes. The recovery waited 12 s, and two workers held one shard.

## Cause

A server with no state answered the check of the key with an error, and so left out what it remembered.

## Fix

It answers with its record, and refuses the key as of index 0, so that any server with data overrules it. This costs nothing.

## Test

`TestARecoveryHeedsTheRecordOfAServerWithNoData` in `internal/testing/nodesim`.
