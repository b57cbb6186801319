# Numbers are used again if all disks and records go back

## Found by

A review of the fix for [old disks after a reboot](all-disks-go-back-and-lose-their-witnesses.md).

## How it showed

Every server booted from an earlier image of its data and its record, and no other node answered. The cluster confirmed another event under a number that it had confirmed before.

## Cause

Nothing that the servers could reach knew of the lost commits.

## Fix

None is possible, unless the cluster stops after every power cut. Let S be all that the servers' machines keep across a reboot, at noon. Take two histories.

| | At noon | Until one o'clock | At one o'clock |
| --- | --- | --- | --- |
| A | All servers lose power, with S | They are off | They boot from S |
| B | An image of S is taken | They confirm event 2 | They boot from the image |

From one o'clock on, each server has the same disks, an empty memory and the same clock in both. The only messages are those of the other servers, which by induction are the same too, and the append of a new client.
So every run of the program that is possible in A is possible in B, whatever the program is. In A it must confirm the append as event 2, since a stream has no gaps. In B that is a second event 2.

Whatever a program does in B before one o'clock can only change state that the image replaces, or state on another machine. The same holds for a cold image, with a clean shutdown at noon in both.
So each way out gives up one of the premises:

| Way out | Why not |
| --- | --- |
| Wait for an operator in A | No cluster would survive a power cut or a planned shutdown unaided, and each vouch ends all leases |
| Keep a counter that no image has, as in a TPM | Virtual machines have none, or keep it in the image. The record is such a counter for whoever keeps it on a disk that is not put back |
| Tell a copied file by its inode or its time of birth | That would make the trial pass, since it copies files. But an image of a disk keeps both, and a correct move to new disks would need a vouch |
| Ask another machine | Storage nodes and gateways are asked, and halt the cluster even if they answer late. In these histories none answers |
| Ask the clients | The one in these histories is new |

## Cost

None.

## Test

The expected failure `leads/all-disks-and-records-go-back`. Its control keeps the records, and passes.
