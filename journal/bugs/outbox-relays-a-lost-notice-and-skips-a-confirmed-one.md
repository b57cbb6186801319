# An outbox relayed a lost notice, and skipped a confirmed one

## Found by

An independent test of outcomes after faults.

## How it showed

The servers failed while notice 2 was being published, and the recovery lost it from the outbox. The producer went on trying, and
stored it. The next holder resumed at 3, so the new notice 2 never arrived.

## Cause

A publish named neither a token nor an epoch, so nothing fenced one from a lost history.

## Fix

From version 6 a publish names its epoch, and apply refuses any other. A producer with an issued id goes on in the new epoch. One
with a name stops with a conflict, even if it lost nothing, and must be opened again. [The design](../taken-events.md) has the
reasons.

## Test

`ARecoveryStopsNamedProducers` in clients/conformance, for all four clients.
