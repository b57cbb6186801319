# A record that cannot speak, and a set that does not answer

## Problem

After a reboot, [the record](witness-in-the-record.md) and the storage nodes are all that tells old disks from a power cut. Release 0.6.0 took the silence of either for
agreement: a record that was missing, one that had hung, and a set that had not answered within a minute. Each let a confirmed number be used again.

## The record

[A later design](no-answer-without-the-record.md) replaced the note that this section describes.

The data folder has one empty file, named `record-kept` or `record-behind`. The name is made durable between a write of the log and its acknowledgement, and changes only when the record
fails or catches up. A server with no witness counts as having lost writes if the name is `record-behind`, or is `record-kept` and the record has no copy of the witness. The rules for such servers are the existing ones.

| Option | Why not |
| --- | --- |
| No note: any missing record counts | The data of earlier releases, and of servers with `no_record`, would need a vouch |
| A field in the log's state | 0.6.0 could not read it, so it would begin only with version 7. It would also take a second write of the log |
| Two files, one for each fault | They can disagree, and the second needs an inode just when a disk may be full. A rename needs none |
| Save the verdict as lost writes | An operator who had only forgotten to mount the records would then need a vouch. The verdict follows from the files at each start, since a server in doubt begins no record |
| Stop acknowledging while the record hangs | One hung share under the home folders would stop the cluster. This alone would close the first gap below |

`models/record.pml` now takes real images, on the same machine or a new one, and rejects five more rules. It shows two gaps. An image from the last moment before the note, which is up to 5 s if the record hangs,
passes if the record never moves again: that is a record which went back with its disk. And an image from before a server's first acknowledgement under this release has no note. [A later fix](bugs/copies-from-before-the-upgrade-pass-for-a-power-cut.md) closed that for the folders of 0.6.0.

## The inquiry

No time ends the wait for most nodes of one set. The question was how a vouch ends it, since the servers are sure of their disks and have a leader.

| Option | Why not |
| --- | --- |
| The vouch only ends the wait | Numbers and tokens could be used again within one epoch (`NO_ANSWER` in `models/halt.pml`) |
| The vouched server becomes unsure | The others elect a leader, which admits it again, and the vouch lapses |
| The leader halts by itself after a minute | Storage nodes that only boot late would need an operator |
| Wait for every set | One dead set would stop the others after each reboot |

So the vouch has the leader commit a halt, and the recovery is the usual one. A follower passes that on with the existing request for a halt, which a leader of 0.6.0 refuses. The leader agrees only
once it has asked for 6 s and heard no set, so a needless vouch just after a reboot costs nothing.

Our first thought was to put the fork at the end of the log. But each leader that asks leaves an empty entry, at an index where the lost history may have events (`LATE_FORK`).
The fork is therefore before the first leader that logged nothing with a label. The status first advised a vouch from the start of every inquiry, and a test that follows the status gave one at once.
It now does so only when a vouch would be taken.
