# The next file with the same header was confirmed, and not stored

## Found by

An independent test of suspected bugs.

## How it showed

Two days' CSV files were published under one name. The second printed "Lines published: 61" and stored nothing.

## Cause

The inbox compared only a producer's first and latest event, and a shorter file never reaches the latest.

## Fix

From version 6 a running checksum covers all of them. `publish` counts no line that was neither stored nor compared, and fails if
its input ends among such lines. A program that stops among its repeats, or starts after 1, still has them confirmed by number.
[The design](../taken-events.md) has the reasons.

## Test

`TestPublishCountsOnlyLinesThatAreStoredOrCompared` in internal/testing/operations, and `AllRepeatedEventsAreCompared` in
clients/conformance, for all four clients.
