# A founder with other members confirmed appends on two of five servers

## Found by

An independent test of the core, on real processes.

## How it showed

Server 1 was founded with three members, and the others with five. When it led, it and server 2 confirmed two events. The other three then gave those numbers to other events.
With `--admin-key-hash` left out on one founder, that server let in callers with no key.

## Cause

Founders were never compared: see [founders-with-different-members-split-the-cluster](founders-with-different-members-split-the-cluster.md).

## Fix

Servers compare their members and keys, and ignore one that differs.

## Cost

See there.

## Test

`TestFoundersThatDifferElectNoLeader` and `TestARunningClusterNamesAnOddFounderAndGoesOnWithoutIt` in `server`.
