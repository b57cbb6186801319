# A loss of the last second went unnoticed

## Found by

An independent check of clients' records against the promises.

## How it showed

All nodes were killed just after an append was confirmed and read. The servers' disks went back to just before it. Another event got its
number, and the status was healthy.

## Cause

Storage nodes save the latest commit once a second, and nothing else outlasted the witnesses.

## Fix

The servers' [records](../witness-in-the-record.md) now follow each write of the log. We did not make storage nodes sync their mark before
they serve a read: that delays readers, and misses appends that nobody has read. If the records go back too and all other nodes die within a
second of the image, nothing can tell, as the assumptions now say.

## Test

`TestRecordsNoticeThatAllDisksWentBackInAReboot` in `internal/authority/consensus`, and `TestOnlyTheRecordsKnowThatAllDisksWentBack` in
`internal/testing/nodesim`.
