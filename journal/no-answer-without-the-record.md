# No answer without the record

## Problem

Two ways were left in which an old copy of a data folder passed for a power cut, and numbers were used again. The guarantees listed both as caveats.

1. A missing record counted only if the folder had [a note](a-record-that-cannot-speak.md) that there should be one, or was of version 6. Earlier folders and those of `no_record` had none.
2. A server went on without a record that failed or hung for 5 s. An image from just before that still had the note which said that the record was kept.

## What we chose

A server acknowledges nothing that its record lacks, and a server that has had a leader misses its record whenever it has no witness. The note, its two names, the rule for folders of version 6,
and the separate wait for a write of the members are gone.

| Option | Why not |
| --- | --- |
| Acknowledge only once the data folder says that the record has stopped | That was already so. The note is in the folder that goes back |
| Let the record take the entries | It makes up for one write, and a stopped record misses any number |
| Mark the record as stopped | It cannot be written |
| Let a minority go on without their records | It needs agreement on who they are, and gains nothing: the others commit without them |
| Keep `no_record` as a promise that no copy is ever started | It was a way to lose commits by a setting. Now its record is in memory, so each reboot counts as lost writes |

The second case has no other cure. If a majority acknowledges anything after its records have stopped, then those records with an image from that moment are, byte for byte, what a power cut leaves.

## Cost

If most servers' records stop, so does the cluster, as it does for their data disks. We had feared one hung share under all home folders. That now costs time, and the status names it. A restart with another `record_dir` ends it, and needs
no vouch, since the witness stays.

Two common mishaps still stop nothing. A file that was deleted or renamed stays open and current, and the next start misses it. On a full disk, the copy of the witness is written in place.

An upgrade from before 0.6.0 that loses most witnesses needs a vouch. So does each reboot of a majority with `no_record`.
