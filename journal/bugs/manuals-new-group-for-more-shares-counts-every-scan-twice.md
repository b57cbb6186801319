# The manual's way to more shares counted every scan twice

## Found by

An independent trial as a new customer.

## How it showed

A consumer with its own positions cannot follow `group resize`, and the manual said to give it a new group. It then counted 210 of 110 scans.

## Cause

The new group's shares had no positions, so they began at the start. The example took a new name for a new beginning, whatever its tables held.

## Fix

The manual has the whole steps, in which the new group begins exactly where the old one ends. The example refuses a group while its tables have another's positions.
The cluster cannot refuse it, since it does not know that two groups fill the same tables.

## Cost

The writers pause while the group changes. The example's tables take one group at a time.

## Test

`TestTheManualsWaysToMoreSharesAndToNewTables` in `examples/postgres`, which runs the manual's commands and counts every scan.
