# After one start on old disks, the right ones were refused for good

## Found by

An independent test of the servers, on real processes.

## How it showed

All servers were started by mistake on old copies, and rightly waited. With the right disks back, each still said that it had lost writes.

## Cause

The first start took the run out of the witness, and any disk that did not agree with its witness counted as having lost writes.

## Fix

The witness keeps the log's last entry and last commit, as in [the case of two empty disks](two-empty-disks-and-a-lagging-server-reuse-numbers.md).
A disk that has come that far has lost no entry. Its server is only unsure, as after a reboot.

## Cost

None.

## Test

`TestRightDisksServeAfterAStartOnOldOnes` in `internal/authority/consensus`.
