# Settling a token that had stored nothing needed the archive

## Found by

An independent check of clients' records.

## How it showed

With the archive down, `Settle` was unavailable for an older token that had stored nothing. No release had this bug.

## Cause

The [search of the events](settle-says-not-stored-of-readable-events.md) for a token whose range was lost ran whenever
no range was found. That is also so for every token that stored nothing.

## Fix

The server first finds the ranges of the tokens before and after it, by bisection. They are in the runs' indexes, which
are always local. If the two meet, the token stored nothing. Events are read only if numbers between them are not
accounted for.

## Cost

A few more lookups in indexes, in place of reads of events.

## Test

`TestSettlingReadsNoEvents`.
