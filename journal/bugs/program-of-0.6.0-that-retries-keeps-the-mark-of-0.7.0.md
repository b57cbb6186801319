# A program of 0.6.0 that retried a refused id got the mark of 0.7.0

## Found by

An independent test of the fixes to the producers. No release had it.

## How it showed

Programs of 0.6.0 tried to open a used id every 5 ms while gateways failed. In 4 of 44, other events were then confirmed under numbers that were taken, and not stored.

## Cause

Such a client has [the mark](../uncompared-repeats.md#telling-070-from-060) for an instant, between two Welcomes, and a hello that it writes just then makes it pass for 0.7.0. Every refused look-up sent those Welcomes again,
so the programs had 200 such instants a second.

## Fix

A door sends the two Welcomes once on a connection, since a client of 0.7.0 reads nothing after them. That leaves one such instant for each connection, which remains a known issue.

## Cost

None.

## Test

`TestAnEarlierClientIsOfferedTheMarkOnlyOnceOnAConnection` in internal/door, which fails without the fix. In four runs of the trial that found it, none of 80 programs had an event confirmed.
