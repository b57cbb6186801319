# Following the upgrade steps left a backup timer failing

## Found by

An independent test of the upgrade.

## How it showed

After `upgrade finish`, every backup by the command of b4c77bc failed with "unknown format version 4".

## Cause

The steps replaced the program only on the nodes. The command reads the state in a backup, whose format rises with the
cluster's version. No step said to rebuild clients either, though some fixes are in them.

## Fix

The manual and the changelog now have both steps. A released program cannot be taught a later format.

## Cost

None.

## Test

None, since only the steps changed.
