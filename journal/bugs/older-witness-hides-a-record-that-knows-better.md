# An older witness hid a record that knew better

## Found by

An independent test of the core's durability.

## How it showed

The servers ran for a while with another witness folder, and then started in the usual way on copies of their data folders. The cluster was healthy without the later events, and confirmed a number again.

## Cause

`judge` did not look at the record if there was a witness, since it took it that a witness cannot be old.

## Fix

The record is always weighed. If it is of another run than the witness and knows more, the witness only counts against the disk: it neither makes it trusted nor ends a loss. The same holds if the record is so damaged that it names no run. One that cannot be read stops the start. See [the decision](../weighing-all-evidence.md).

## Cost

A server with its witness no longer starts while its record cannot be read, and is unsure if its record is garbled.

## Test

`TestAnOlderWitnessHidesNoRecord`, `TestAnOlderWitnessExcusesNoGarbledRecord` and `TestEveryFolderWitnessAndRecord` in `internal/authority/consensus`.
