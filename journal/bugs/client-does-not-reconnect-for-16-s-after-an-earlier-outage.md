# A Go client did not reconnect for 16 s after an earlier outage

## Found by

An independent test of workers that get stuck.

## How it showed

After an outage of the servers, a clean restart of a gateway left consumers without events for up to 16 s.

## Cause

Each slow handshake triples the backoff. An expiring lease shortened the pauses but not the backoff, so it reached its limit
within seconds, and outlasted the outage.

## Fix

The backoff grows no further than the pause that a lease allows. Once the client has a door again it is at most 2 s, unless that
door has a crowd. We did not bound it at 2 s throughout, since clients with no lease would then keep greeting swamped doors.

## Test

`TestAnOutageLeavesNoBackoffForTheNextFailure` in internal/client/driver.
