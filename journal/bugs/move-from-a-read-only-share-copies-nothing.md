# A move from a read-only share copied nothing

## Found by

An independent test of the operator's tools.

## How it showed

The archive's disk had turned read-only. `archive move` copied no object, though all could be read.

## Cause

A move first deletes a mark, to keep further uploads out, and stopped there.

## Fix

If that fails, it copies every object all the same, and then tells the operator to run `archive forget`.

## Cost

None.

## Test

`TestAMoveCopiesEveryObjectOffAStoreThatIsReadOnly` in `internal/storage`.
