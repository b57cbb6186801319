# An interrupted `found` could not be run again

## Found by

An independent test of power cuts and failing disks.

## How it showed

After a power cut, `found` took the folder for another program's, and no server started on it.

## Cause

The label is written last, and nothing said that a founding had begun.

## Fix

A mark is made first, and renamed to the label at the end. `found` empties a folder that has the mark and no label, and a server says to run it again.

## Test

`TestAFoundingThatWasInterruptedCanBeRunAgain` in `internal/server` cuts the power at every step. It failed before.
