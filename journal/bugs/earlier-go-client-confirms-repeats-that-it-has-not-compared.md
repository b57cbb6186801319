# A Go client of 0.6.0 confirmed repeats that it had not compared

## Found by

It was a known issue of 0.7.0.

## How it showed

The command of 0.6.0 published other lines from number 17 under an id that had 20 events. It stored none of them, and succeeded.

## Cause

That client confirms repeats in its own process, from the answer to a look-up.

## Fix

From version 8 on, a door keeps that answer from a Go client that does not name its version, if the id is the program's own and has been used. A producer that is running still gets it.
[The design](../uncompared-repeats.md#the-go-client-of-060) has the options, and what remains a known issue.

## Cost

A door could not tell 0.6.0 from 0.7.0 or 0.7.1, so this [stopped Go programs and commands of those too](producer-of-0.7.0-stops-if-it-changes-its-door-during-a-look-up.md), until it could. For each of their publishes, the door writes an entry in a map.

## Test

`TestAnEarlierCommandMayNotGoOnWithAUsedID` and `TestAnEarlierCommandWithAnIDOfItsOwnOutlastsFailovers` in internal/testing/operations run the earlier commands.
`TestAnEarlierClientConfirmsRepeatsOnlyIfItWillCompareThem` in internal/door tests the rule.
