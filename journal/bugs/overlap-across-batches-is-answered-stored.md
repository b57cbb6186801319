# An append that spanned stored batches was answered as stored

## Found by

An independent test of leases.

## How it showed

With two batches stored, their last event alone, and all four events together, were answered as stored.

## Cause

The comparison did not look at the bounds of batches.

## Fix

It is [the same bug](overlapping-append-is-answered-stored.md), and has the same fix.

## Cost

See there.

## Test

`TestAnOverlapThatRepeatsNoBatchIsAConflict`.
