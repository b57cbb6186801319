# The Kafka and NATS examples skipped the first items of a source that was created again

## Found by

An independent test of the connectors. A reading of the code then found the four ways below.

## How it showed

A worker had stored `abc`. The source was deleted, created again and given `vwxyz`, and the shard ended as `abcyz`, with no error.

## Cause

- Both examples asked for the source's identity, and then opened a reader by the source's name. If it was created again in
  between, only the item at the cursor could show that, and retention may have dropped it. The cursor then named an item of
  the new source, so later grants took that source for a copy.
- The Kafka example opened a second client for each gap, and took whatever that found for aborted records, also in a
  new topic or after the partition had lost its tail.
- Another identity was accepted if the item at the cursor was the same. A Kafka producer chooses its records' times, so it can
  repeat that record in a new topic whose earlier records differ.
- A cursor that was a count alone stayed trusted after a worker had seen the source change.

## Fix

The Kafka example compares the topic's id in every fetch. It takes a record for aborted only if it is of a transaction, and of
no later leader than the record after the gap. The NATS example checks the stream again once its consumer exists, and that
consumer ends with the stream. `ResumeSource` refuses another identity unless the caller sets `Copies`, and `Check` notes a change
in a cursor that is a count alone.

A block's cursor that is saved after its lease has moved was suspected too. It is fenced like any append, in the same step
that would store it, and so cannot be the cause.

## Cost

Each grant asks NATS once more. A program that does not set `Copies` now stops at a copy of its source, until `pool seek`.
Programs that were copied from the examples need the same changes. The check of the leader's epoch has no test, since `kfake` loses no tail.

## Test

`TestATopicThatIsRecreatedJustAfterItWasCheckedIsRefused`, `TestARecreatedTopicIsRefusedThoughItRepeatsTheLastRecord` and
`TestRecordsOfARecreatedTopicAreNotTakenForAborted` in `examples/kafka`. `TestAStreamThatIsRecreatedJustAfterItWasCheckedIsRefused` in
`examples/nats`. `TestAnotherHistoryWithTheSameLastItemIsACopyOnlyIfTheCallerSaysSo` and
`TestACountAloneIsNotTrustedInASourceThatWasSeenToChange` in `internal/testing/client`.
