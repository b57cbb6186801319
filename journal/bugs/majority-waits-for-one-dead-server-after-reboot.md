# After a power cut, two good servers wait for the third

## Found by

An independent test under faults, on real processes.

## How it showed

All three servers lost their witnesses, and two started again on good disks. Nothing could be appended until the third was back, or an operator vouched.

## Cause

With no leader, a server without a witness votes only once it has heard every voter.

## Fix

There is none that keeps promises 1 and 7. Take two histories that both end with a power cut, after which server 3 stays down:

1. Servers 1 and 2 have good disks, and all three logs end at entry n.
2. Servers 1 and 3 went on to commit entry n+1 while server 2 was cut off. Server 1 then starts on a copy of its disk from entry n.

The second has one bad disk of three, so entry n+1 must survive. But servers 1 and 2 have the same bytes and get the same messages in both. If they go on
in the first, they go on in the second, and give the number of a confirmed event to another.

Only a record that survives a reboot and does not go back with the disk can tell them apart. A file on a second device is not one, since an image of
a machine takes all its devices back together, and the program cannot check that. It would also need a second sync for each commit. A mark of a clean stop goes back
with the disk too. The operator can know, and says so with `member vouch`.

## Cost

None. The wait remains.

## Test

`TestBadDiskNeverFormsANewHistory` in `internal/authority/consensus` plays a server that reboots on an old disk. `models/unsure.pml` finds the loss with `RULE=TRUSTING`.
