# A Kafka worker whose fetches never arrived kept its partition

## Found by

An independent test of the connectors.

## How it showed

Large packets from the broker were dropped. For the whole 90 s the holder stored and logged nothing, beside a sound worker.

## Cause

A quiet worker asked only small questions, and accepted an end past its cursor. franz-go retries a fetch for ever.

## Fix

The handler fails after three silences of 5 s in a row in which the last stable offset is past the cursor and no batch arrives. An
open transaction does not count as silence, nor does a long aborted one. A link must thus carry one fetch in 15 s.

## Test

`TestAWorkerWhoseFetchesFailGivesUpItsBlock` in `examples/kafka`.
