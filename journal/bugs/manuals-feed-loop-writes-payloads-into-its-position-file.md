# The manual's feed loop wrote payloads into its position file

## Found by

An independent test of the manual, on real processes.

## How it showed

An event that ended with a line feed emptied the position file. After the handler had failed once, the loop handled all 1,000 earlier events again.

## Cause

The loop took any line without a tab for a position, and the plain format prints a payload's line feeds as they are.

## Fix

With `--print-positions` and without `--json`, `feed` fails before it prints a payload that has a line feed. That makes the old loop safe, and the sample now uses `--json`. Escaping would have altered payloads, and demanding `--json` would have broken loops that never meet such a payload.

## Test

`TestAFeedsReaderCanSaveThePositions` and `TestTheManualsLoopHandlesEachEventOnce` in `cmd/driftproof`.
