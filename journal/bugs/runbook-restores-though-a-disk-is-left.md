# The runbook sent operators to a backup though a server still had every event

## Found by

A comparison of the manual's pages with each other.

## How it showed

With two of three disks gone, the runbook's only step was to restore a backup, which drops every later append. The
guarantees said that an append is safe if one server has it.

## Cause

The step was written before a vouch could copy the freshest log.

## Fix

The runbook now says to start the other servers empty and vouch for them, as the status does. On real processes, three
events that only the third server still had were all read back after two vouches.

## Cost

None. The product is unchanged.

## Test

The tests of vouching for empty disks, in
[two-empty-disks-and-a-lagging-server-reuse-numbers](two-empty-disks-and-a-lagging-server-reuse-numbers.md). No test
reads the runbook.
