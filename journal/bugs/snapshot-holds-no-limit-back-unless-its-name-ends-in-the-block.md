# A snapshot held no age limit back unless its name ended in the block's index

## Found by

An independent test of inboxes, states and retention.

## How it showed

A Python worker used the stream `parcel-state/parcels/block-0`, as the manual allowed. The age limit deleted the events since its snapshot.

## Cause

Retention took the block from the name, and dropped in silence a snapshot whose name gave none.

## Fix

Such a snapshot needs every partition, and the status says why. In an inbox of one partition it is that partition's.

## Cost

An inbox with such a stream is not trimmed by age until the worker uses another name.

## Test

`TestASnapshotOfAnUnknownBlockHoldsEveryPartition` in `internal/testing/nodesim`.
