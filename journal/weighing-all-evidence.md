# Weighing all evidence about a disk

## Problem

For the third time, independent tests found ways in which an old data folder passed for a current one. Mostly one piece of evidence was taken for the whole: a witness beside a record that knew more,
the copy in a record whose slots were damaged, the leader's own witness and not its voters'. [The table test of the judge](judging-once.md) had a row for each case that somebody had thought of, and two of its rows pinned the fault.

## What we chose

The piece that knows most wins, and one that cannot be read stops the start. `TestEveryFolderWitnessAndRecord` takes eight writes of one server in three runs, and combines 26 folders, 17 witnesses and 35 records, each with and without a clone.
It checks all 30,940 verdicts against thirteen rules that go by what really happened.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a witness overrule the record? | If both name the same run, since it is written first. Also if the record knows no more, or is of an epoch that a recovery has left | Never: a write that only the record has would count as lost after each restart on a full disk |
| Does a missing record overrule a witness? | Yes, if the witness says that there was one. We first chose no, and a test then [used a number again](bugs/old-witness-passes-an-old-folder-if-the-record-is-missing.md) | Always: an upgrade from a release that kept no record would need a vouch, and so would each restart with `no_record` |
| How is a bare mount point told from a new disk? | By `/etc/fstab`, and by a note of the mount point in the data folder | A flag for each new record: a server with a replaced disk would no longer repair itself. Making the server unsure: it catches up, and then begins the record all the same |
| How is a lost slot noticed? | One byte in the copy, written with the second slot after it | Writing the copy with each slot: a second block for each commit. Writing the byte with the first slot: a power cut could leave the byte without a slot |
| How is a damaged slot told from a torn one? | A checksum in each sector, as in the log, from version 8 | The checksums in its header alone, which is all that version 7 has: they miss damage past the first sector, so a folder that is just one write old passes |
| What if the record's last write does not fit the log? | The start is refused | Keeping it as the first write to retry: Raft would take the entries for synced, and could apply them |
| Who makes the full inquiry? | A leader whose unmarked votes are no majority, counting late ones | Any leader with one marked vote: a failover just after one server's reboot would wait for 8 s, though the other two can prove the log |

The rejected options were reasoned about, and not built. The byte in the copy and the mark on a vote need no cluster version. Release 0.7 ignores both, and clears the byte with each copy that it writes.

## Who is in doubt

A second test found four more ways around the inquiry. Each was an exemption: for a founded folder, for one that a leader catches up, for a follower that has applied an entry, and for one whose process had seen an earlier proof.
Now a server is marked at every start without a current witness. It loses the mark only through its own inquiry, or through a leader that has ended one and that a majority has confirmed since. A leader that rests on marks says so with each read index.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a new cluster start at once? | The founding leaves a witness in `/dev/shm`, named by the folder's random id, which one start uses up | Always waiting: 8 s for each `dev` and each test. Using the witness folder: `found` and `restore` are not told of it. The boot id in the data folder: a copy would pass until the next reboot |
| Which entries prove a follower's log? | Any with data of the present term, together with a read index | Any, once the server is sure: a late message of the old leader could still bring them. Only those past its nonce's entry: a restart forgets that index |
| When does a follower hold reads? | After a marked read index | In each new term, until an entry with data: an idle leader's first tick would delay reads after every failover |

The rejected options were reasoned about, and not built. On a busy machine, three new servers took 0.9 s to their first append before the change, and 1.0 s after it. Five failovers, each with an append and a read, took 0.25 to 0.30 s before, and 0.25 to 0.29 s after.

## What no rule can tell

If the only slot since a copy is zeroed or cut off, and the data folder is just that one write old, every byte is as after a power cut in that write. The same holds if later sectors of the last slot are zeroed. The record has then gone back with its folder.
