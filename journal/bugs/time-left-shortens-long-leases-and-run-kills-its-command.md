# One short lease shortened the holds of all the others

## Found by

An independent test of [the early answer to renewals](../renewals-behind-large-appends.md), which had caused it. No release had it.

## How it showed

Beside large appends and one lease of 1 s, leases of 10 s got holds of 6.3 to 7.2 s and not 9. In an outage of 2 s, `run` then ended healthy commands.

## Cause

The leader timed the early answer by the shortest lease in the cluster, and gave it to every renewal.

## Fix

Each renewal waits for its commit for an eighth of its own lease. Where an entry has leases of different lengths, the leader marks the renewals that are to wait,
and the door keeps those for the entry's next results.

## Cost

During a rolling upgrade, a door of 0.5.0 passes that mark on as "unavailable", and its client renews again. A commit that takes over an eighth of a lease still leads to the shorter hold.

## Test

`TestAShortLeaseDoesNotShortenTheHoldsOfLongOnes` in the simulation.
