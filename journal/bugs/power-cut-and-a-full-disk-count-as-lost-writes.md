# A power cut and a full disk counted as lost writes

## Found by

An independent test of the core's durability.

## How it showed

The power failed in a write that only the record had, and the data disk was full at the next start. The server said for good that it had lost writes.

## Cause

The start skipped the write that did not fit, and then judged the log by it.

## Fix

The start is refused until the write fits, unless the witness of the same run shows that it was never acknowledged.

## Cost

Such a server exits until some space is freed.

## Test

`TestAStartWithNoRoomForTheRecordsLastWriteSavesNoLoss` in `internal/authority/consensus`.
