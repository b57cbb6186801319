# A dead worker's late renewal cancelled its takeover

## Found by

[The check of the promises](../checking-the-promises.md), in one takeover of 89. It was never released.

## How it showed

A worker was killed while it reconnected after a restart of all nodes. Its successor logged no warning, and was still waiting for the lease a minute later. That costs time, and no event.

## Cause

Any renewal with a new number ended a roll call, even one that the dead worker's file showed to be its own. Such a renewal can wait in a door through an outage. The successor had by then removed the file, and did not ask again.

The record has no renewals, so this was inferred: it is the only way that was found for a takeover to fail with no warning.

## Fix

A roll call marks the numbers up to the file's as used. Such a renewal extends nothing, and answers the call only if it has heard it, as a living clone's does.

## Test

`TestADeadWorkersLateRenewalDoesNotAnswerARollCall` in `internal/authority/state`, which failed before.
