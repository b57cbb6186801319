# A copy of the witness in the record

## Problem

If every server's data folder went back to an image and the machines rebooted, the cluster took that for a power cut. It lost confirmed
appends in silence, and used their numbers again. Only a storage node or a gateway could notice, and the default cluster has neither. Yet each
server already had a folder that is not meant to go back: its record.

## What we chose

The record keeps a copy of the witness, in the file `acknowledged`. A server that starts without its witness compares its log with that copy. If the log lacks
what the copy names, the server counts as one that has lost writes, and the copy's commit becomes a floor for any recovery. The rules for such servers are
[the existing ones](unsure-servers.md), so no leader is elected on the old logs.

The copy is evidence in one direction only. It never makes a disk trusted, and it does not stand in for the witness where that shows that an entry was never
acknowledged. It can therefore be out of date, and it only takes steps away from `models/unsure.pml`, which needed no change.

At first the copy was synced in the background, every 100 ms, so a loss went unnoticed if all machines lost power that soon after the image.
It is [now synced before each acknowledgement](bugs/power-cut-takes-the-last-commits-from-the-records.md).

## Options

| Option | Why not |
| --- | --- |
| Sync the copy in the background | No append waits for two disks, but a power cut takes the last commits from the copy |
| Write it, unsynced, in the log's own goroutine | The default record is in the home folder. One hung network share would stop all servers |
| Save the witness at shutdown, and trust it | An image of a whole machine would then vote at once |
| Have the state machine record its mark, and halt as for a storage node | Only the leader's record would count, and a halt first elects a leader on the wrong log |
| Degrade the status if the record shares a file system with the data | A copy of the data folder is caught there all the same, and every machine with one disk would be degraded |

## When the records go back too

Then only other nodes know. A leader that started without its witness asks for [6 s](bugs/inquiry-ends-before-dead-links-time-out.md), and for up to a minute until most nodes of one set have answered, and no listed node is silent. Until then
it logs nothing, answers no read, sends no ledger, and does not present itself to the doors. A file beside the witness keeps that duty across a restart.

A gateway takes up to 2 s to give up a dial and begin the next. We held that the wait cannot be endless, since
draining a set that is gone takes an entry in the log. [A vouch now ends it](a-record-that-cannot-speak.md#the-inquiry).

## Cost

Each write of the log is followed by one small write and sync of the record, for which a commit waits.
After all servers have rebooted, service resumes 6 s later than it did, or up to a minute later if every storage set is down. Service time stands still meanwhile, so no session ends.
