# A halted log outranked the right disks

## Found by

An independent test of the epochs, before they were released.

## How it showed

After a halt, the operator brought back the right disks of two servers, as the status said. The cluster never came up. The third server's halted log
had the later term, so the two tried to copy it, and could have taken its snapshot. With all three right disks, the witnesses found fault with them.

## Cause

The halted log and its witness are of a history that should not have been, and still counted as evidence.

## Fix

A halted server clears its witness, follows no leader, and reports an empty disk to any server that has not halted. That was not enough at first:
the leader stepped down as soon as it had applied the halt, so the last follower never learned that it was committed. It now stays for 300 ms.

## Test

`TestHaltedLogNeverReplacesTheRightOne` in `internal/authority/consensus`.
