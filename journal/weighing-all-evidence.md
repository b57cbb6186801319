# Weighing all evidence about a disk

## Problem

For the third time, independent tests found ways in which an old data folder passed for a current one. Mostly one piece of evidence was taken for the whole: a witness beside a record that knew more,
the copy in a record whose slots were damaged, the leader's own witness and not its voters'. [The table test of the judge](judging-once.md) had a row for each case that somebody had thought of, and two of its rows pinned the fault.

## What we chose

The piece that knows most wins, and one that cannot be read stops the start. `TestEveryFolderWitnessAndRecord` takes eight writes of one server in three runs, and combines 26 folders, 17 witnesses and 35 records, each with and without a clone.
It checks all 30,940 verdicts against twelve rules that go by what really happened.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a witness overrule the record? | If both name the same run, since it is written first. Also if the record knows no more, or is of an epoch that a recovery has left | Never: a write that only the record has would count as lost after each restart on a full disk |
| Does a missing record overrule a witness? | No | Yes: `no_record`, and the way out of a failed record's disk, would need a vouch at each restart. So an old witness still passes an old folder if the record has gone too, as when both were elsewhere for a while |
| How is a bare mount point told from a new disk? | By `/etc/fstab`, and by a note of the mount point in the data folder | A flag for each new record: a server with a replaced disk would no longer repair itself. Making the server unsure: it catches up, and then begins the record all the same |
| How is a lost slot noticed? | One byte in the copy, written with the second slot after it | Writing the copy with each slot: a second block for each commit. Writing the byte with the first slot: a power cut could leave the byte without a slot |
| How is a damaged slot told from a torn one? | A checksum in each sector, as in the log, from version 8 | The checksums in its header alone, which is all that version 7 has: they miss damage past the first sector, so a folder that is just one write old passes |
| What if the record's last write does not fit the log? | The start is refused | Keeping it as the first write to retry: Raft would take the entries for synced, and could apply them |
| Who makes the full inquiry? | A leader whose unmarked votes are no majority, counting late ones | Any leader with one marked vote: a failover just after one server's reboot would wait for 8 s, though the other two can prove the log |

The rejected options were reasoned about, and not built. The byte in the copy and the mark on a vote need no cluster version. Release 0.7 ignores both, and clears the byte with each copy that it writes.

## What no rule can tell

If the only slot since a copy is zeroed or cut off, and the data folder is just that one write old, every byte is as after a power cut in that write. The same holds if later sectors of the last slot are zeroed. The record has then gone back with its folder.
