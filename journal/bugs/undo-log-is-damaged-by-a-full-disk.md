# A full disk damaged the fault injector's undo log

## Found by

The tracing of [a run of `zone-returns`](../three-unexplained-runs.md#zone-returns-on-a-disk-that-filled) that had filled its disk.

## How it showed

The lab could not apply a power loss, because the log's file was "damaged at offset". Servers also stopped on a failed sync that their disk had not failed.

## Cause

A step that fitted only in part stayed in the file, and later steps were read as its rest. The note of a sync could so be lost, and a power loss would then take back synced data.
The log's errors looked like those of the disk. Its old folders were deleted only after a new one had been made, which needs space.

## Fix

A failed step ends its file. Old folders are deleted first. Each error says that it is the injector's, and the lab fails such a run as not checked.

## Cost

None. Only tests use the injector. A server still stops if the note of a sync does not fit.

## Test

`TestAStepThatFailsHalfwayHidesNoLaterOne`.
