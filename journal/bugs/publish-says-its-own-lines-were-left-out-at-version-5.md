# `publish` said that its own lines were left out

## Found by

An independent test of the fixes to the clients.

## How it showed

After failovers in a cluster at version 5, `publish` with a fresh id said that 2,199 lines were left out without a comparison. It
had stored them all.

## Cause

A producer counted as uncompared the events that it had sent itself, and whose answers were lost. Before version 6, no running
checksum clears that count.

## Fix

A producer whose id was issued for it counts nothing. One that was given its id still counts such events at version 5, since
another process may have published under those numbers.

## Test

`TestEventsUnderAFreshIDNeedNoComparison` in internal/client/producer.
