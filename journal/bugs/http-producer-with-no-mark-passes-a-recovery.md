# An HTTP producer with no mark passed a recovery

## Found by

An independent test of the fixes for recoveries.

## How it showed

A relay that sent no mark stored an event that the recovery had lost, once any other call had made the door look the inbox up.

## Cause

With the inbox in its cache, the door skipped [the check](producer-opened-before-the-upgrade-passes-a-recovery.md), and gave the call the present epoch.

## Fix

A producer that the cached epoch would stop gets a fresh look-up, and so the check.

## Cost

None.

## Test

`TestADoorLendsItsEpochToNoNamedProducer` in `internal/door/web`.
