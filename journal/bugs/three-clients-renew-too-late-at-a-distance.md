# Three clients renewed too late at a distance

## Found by

A search of Java, Python and TypeScript for the faults that had been fixed in Go alone.

## How it showed

With a lease of 1.5 s and a round trip of 0.4 s, they renewed every 0.5 s. By arithmetic, 0.45 s of the lease was left when each answer came.

## Cause

The time between renewals took no account of the round trip.

## Fix

It is now shorter by half of the session's quickest round trip, as in Go, but at least a sixth of the lease. The quickest is used so that a slow service does not bring more renewals.

## Cost

A distant client with a very short lease renews up to twice as often. One that moves to a distant door keeps its earlier period for that session.

## Test

`AFarClientRenewsSooner` in clients/conformance, for all four clients.
