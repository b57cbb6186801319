# In Python and TypeScript, a slow set delayed the answers for other sets

## Found by

A reading of the journal and the code.

## How it showed

While one set's nodes were paused, for too short a time to count as stopped, an append to another set was not answered.

## Cause

A session sent all its appends down one stream, whose replies come in order, and they shared one window.

## Fix

A session has a stream and a window for each set. A grant names its shard's set, and a reply names each batch's, so the client needs no
copy of the placement. When a shard has moved, its unanswered batches are sent again on the other stream. A wrong set costs only time.

A program that puts several sets' batches in one `AppendStream` of its own still gets its replies in order.

## Cost

Two new fields in replies. A session can have 4 MiB unanswered for each set, and its requests are smaller.

## Test

The conformance rule `ASlowSetHoldsUpNoOtherShard`.
