# No alert paged while hung disks stopped all appends

## Found by

An independent test of the operator's tools.

## How it showed

With one and then two of three disks hung, there were only tickets.

## Cause

The rule took any server that was sure and knew a leader for a spare.

## Fix

Servers export `disk_unwritable`, and DriftproofNoSpareServer leaves those out. Going by `problem` would page for faults that stop no append.

## Cost

One more gauge.

## Test

The case "NoSpareServer, with a disk that hangs" in `deploy/prometheus/alerts_test.yml`.
