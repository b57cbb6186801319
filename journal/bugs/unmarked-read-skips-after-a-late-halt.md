# A read with no mark skipped events after a late halt

## Found by

An independent test of the core.

## How it showed

All disks and records went back, new events took lost numbers, and the leader changed. A gateway then returned and halted the cluster. After the recovery, a read with no mark went on past those numbers.

## Cause

The halt could not find the gateway's lineage in the log, and guessed that the two had parted where the last leader began. Reads with marks allowed for a guess, and those without did not.

## Fix

The epoch records that its fork is a guess. A read with no mark is then bounded by the start of the epoch that halted.

## Cost

The refusal then names an earlier number than may be needed.

## Test

`TestAGuessedForkLetsNoUnmarkedReadPass` in `internal/authority/state`, which failed before.
