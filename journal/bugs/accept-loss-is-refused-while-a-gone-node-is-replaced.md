# `set accept-loss` and `set replace` waited for each other if a bundle or a run was lost

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

Two disks of a set were lost, and one of their machines. The replacement waited for the loss to be accepted, which was
refused because the old node did not take part.

## Cause

A survey left a silent node out only if the others had copied all that was on disks, which holds only for a lost object.

## Fix

It leaves out every silent node that a change drops. The dry run names those, and the command is refused unless it has.

## Cost

None.

## Test

`TestALossCanBeAcceptedWhileNodesThatAreGoneAreReplaced` in `internal/server`.
