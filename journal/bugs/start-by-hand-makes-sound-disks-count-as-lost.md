# After a start with another witness folder, sound disks counted as lost

## Found by

An independent test of the operator's tools.

## How it showed

The servers were run once by hand, with the default witness folder, and then under their units again. All said that they had lost writes.

## Cause

A disk that was ahead of its witness, under a later run, was taken for one that had gone back.

## Fix

The same as for [the right disks](right-disk-is-refused-after-a-start-on-an-old-one.md).

## Cost

None.

## Test

`TestDisksAheadOfTheirWitnessesHaveLostNothing` in `internal/authority/consensus`.
