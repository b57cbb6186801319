# An old disk with its old record forms the earlier cluster

## Found by

A review of the fix for [a disk from before a change of members](disk-from-before-a-change-of-members-forms-the-earlier-cluster.md).

## How it showed

One server had grown to three. It booted first, from an image of its data, its record and its config of that time, and confirmed a number again.

## Cause

Nothing on that machine named the newer servers.

## Fix

None is possible. It is [the case of all disks going back](all-disks-and-records-go-back.md), for the members of that time. Take two histories.

| | At noon | Until one o'clock | At one o'clock |
| --- | --- | --- | --- |
| A | Server 1, the only member, loses power | It is off | It boots |
| B | An image of its machine is taken | Servers 2 and 3 are added, and event 2 is confirmed | It boots from the image, while they are down |

From one o'clock on, server 1 has the same disks, clock and messages in both. It cannot ask servers 2 and 3, since nothing that it has says that they exist. No step of `member add` can help, as all of them come after the
image. In A it must confirm an append as event 2, so it does in B.

It does wait a moment at its start, in which a newer server that runs can reach it. A longer wait covers no server that is down for longer, and delays every restart in A.
If its config lists the newer servers, the histories differ, and it waits for them.

## Cost

None.

## Test

The expected failure `leads/old-disk-and-record-form-the-earlier-cluster`. Its control keeps the record, and passes.
