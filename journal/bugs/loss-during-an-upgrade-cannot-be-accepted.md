# A loss during an upgrade cannot be accepted while a machine is gone

## Found by

An independent test of the fixes of `set accept-loss`, on real processes.

## How it showed

At cluster version 3, with a storage machine gone, `set accept-loss` asked for `upgrade finish`. That waited for the
gone node, and `set replace` waited for the loss to be accepted.

## Cause

The command no longer trims readable events, and a gap needs version 4, which every listed node must have confirmed.

## Fix

**It is still open.** Starting an empty node with the old id at the old address gets past it. A change that lets the
upgrade do without a silent node that is being replaced was written, but it has no test and has not been taken in.

## Cost

None yet.

## Test

None yet.
