# A restored cluster took the old cluster's witness for lost writes

## Found by

An independent test of upgrades and restores, on real processes.

## How it showed

A backup was restored onto the same machines, with no reboot. If b4c77bc had made the folders, or one server started empty, the new cluster never elected
a leader. Every server said that an entry was committed which no log had. No release had this bug.

## Cause

The systemd unit gives every cluster the same witness folder, and a witness did not say whose it was. A recovery now waits for any commit that
any witness knows of.

## Fix

A file in the witness folder names the cluster and the server, and the witness of any other is discarded. Earlier releases write no such file. Their
witness is discarded at the first start of a restored folder, and is otherwise kept, since an upgrade needs it.

A server that starts empty beside a witness of b4c77bc cannot tell whose that is, and must assume that it is its own. So the steps of a restore also empty that folder.

## Cost

None.

## Test

`TestAServerKeepsOnlyItsOwnWitness` in `internal/server`.
