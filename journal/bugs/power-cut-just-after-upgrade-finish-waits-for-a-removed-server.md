# A power cut just after `upgrade finish` can leave the cluster waiting for a removed server

## Found by

An independent test of [the fix for retired ids](earlier-leader-adds-a-retired-id-again.md), which caused it.

## How it showed

The configs still listed a removed server, and all servers were rebooted the moment that `upgrade finish` returned. In 2
of 6 tries the cluster waited for that server, and its status gave the remedy. With a second in between, none of 8 did.

## Cause

The leader makes its mark in the roster a moment after the version is raised.

## Fix

None: the bug is open, and no fix was tried. The command could wait for the mark. The fix that caused it stays, since it
cures a loss.

## Cost

None.

## Test

None.
