# A connected worker lost its lease behind two minutes of its own appends

## Found by

An independent test of overload.

## How it showed

60 Go workers filled a shared uplink of 10 Mbit/s for 145 s. Up to 34 of their sessions ended, though UDP passed and their appends were being stored.

## Cause

Datagrams keep a session for 2 minutes after the connection last confirmed a renewal. That renewal waited behind 3.5 MiB of the client's own appends, which took longer.

## Fix

The 2 minutes start again with each append that is stored, and whenever a door that has a leader says that a frame is still arriving. The backlog is also [bounded by time](renewals-wait-behind-own-appends-without-udp.md).

## Cost

None beyond that bound's.

## Test

`TestDatagramsKeepASessionForAsLongAsItsAppendsAreStored` in `internal/client/holder`.
