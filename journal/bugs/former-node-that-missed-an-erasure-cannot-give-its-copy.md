# A former node that had missed an erasure could not give its copy

## Found by

An independent test of the suspected bugs.

## How it showed

`set accept-loss` failed with "it may hold events that have been erased elsewhere", and the sound run could not be had.

## Cause

A node shares no run until it has carried out the latest erasure, and a former node cannot.

## Fix

A member takes the run as it is, and then does that erasure again on its own disk. See [searching before a loss](../searching-before-a-loss.md).

## Cost

Erased events are back on the members' disks until their next round of erasing. They cannot be read.

## Test

`TestAFormerNodeThatMissedAnErasureGivesItsCopyWhichIsThenErased` in `internal/server`.
