# Trusting the archive

## A share that is not mounted

The leader created the archive's path on its own disk, uploaded there, read the run back, and dropped its copy. No other server found the object.

| Option | Catches |
| --- | --- |
| Never create the folder | A path inside the share, but not an empty mount point |
| Refuse the data folder's device | The mount point, but it also refuses servers that share one machine, and misses a wrong bucket |
| A marker file in the share | Nothing the first time: the first leader writes it wherever it is |
| Ask the other servers to open the object | All of these, and two servers with different buckets |

We do the first and the last. A majority must find the object before its name is committed, and again before any server drops its copy,
since the ledger may already name a misplaced object. A leader that still has such a run uploads it again. A server with no peers can only check
that an earlier object is there, so its first upload to an empty mount point goes unnoticed.

## One refused part

The S3 library's retries are off, since they do not use our clock. So one refused part began the upload again. A run of 4.4 GB has 263 parts,
and with one in ten refused it gets through once in 10^12 tries. Reading it back had the same fault: 2,100 reads with three
tries each all succeed one time in eight.

We now send the parts ourselves. Each request of a long job gets ten tries, the later ones with pauses from 25 ms to 1 s, so at that rate
about one upload in four million begins again. A client's single read keeps three tries, since its door can ask another server. A request that hangs gets three too.
If the reply that completes an upload is lost, the next try is told that there is no such upload, so we look for the object.

Against a mock that refuses every tenth part, an object of 12 parts now takes 13 requests. The tests tagged `integration` pass against SeaweedFS,
and driftlab's `storage-crashes` passes with the checks among servers.

## A lone server's first upload

The advice to use a subfolder of the mount was no fix. From inside, an empty mount point and an empty folder that is meant as the archive look the same.

| Option | Why not |
| --- | --- |
| Have the operator create a marker | Complete, but it stops every lone server that follows the released manual |
| Keep the local copy while the archive is on the data's device | The mount point is on the root device, and the data often is not |
| **Make the cluster's folder at the first start, and remember that in the data folder** | Chosen. The first upload comes at least an hour later, often after a reboot |
| **Refuse a folder that `/etc/fstab` lists and that has nothing mounted** | Chosen. It covers the first start |

That left a share that is not in `/etc/fstab`, and is not mounted from the first start through the first upload. No look at the folder can tell that from a folder on a local disk that is meant as the archive.
Asking whether it is a mount point does not help, since a container's bind mount of the empty folder is one. But the type of its file system can show that it is a share.

So a lone server now makes the cluster's folder only on a network file system. Anywhere else it keeps its runs, and the status asks for the mount, or for that folder to be made by hand. This is the marker of the first row, with
the cost limited to lone servers that archive to a local disk and have not yet begun to. The record in the data folder is gone, since making the folder on a share is always safe.

## A lost object

A failed read of an object's block was passed over, since no peer could repair it. Only the scrub looked, every 10 minutes at best, and only at the footer. The status said healthy while reads and every backup failed.
A node now reports the object from the failed read on. It tries the same block again each second, so the report also ends within a second of an outage, where the scrub's lasted until its next pass.

`accept-loss` read only the local index. It now asks the archive, and counts an object as lost if every node is told that it does not exist, or one has read damaged bytes. An outage, or a folder that lacks the cluster's own, refuses the command:
an unmounted share must not trim all history. We expected to need a stand-in, and a commit that removes the object's name. Neither is needed. Once its events are trimmed, the run is written again from its index like any other, and keeps its token ranges.
One damaged block still gives up the whole run.

The simulation then lost an object just after its commit (seed 305), when only the node that leads had dropped its copy. Only that node uploaded again, so the others could never drop theirs, and nothing was lost to accept.
Now any node that has the same bytes puts the object back. An older copy, with more trimmed events in it, cannot stand under that name, so its events count as lost though they could be saved by hand.

## What an erasure could not see

MinIO lists unfinished uploads only for an object's whole name. Against its release of January 2025, an upload that was cut short was listed 0 times for the prefix and once for the name. SeaweedFS lists it for both, which is why CI never noticed.
Guessing the names fails, since the run that a dead leader was uploading may exist nowhere else. A record on the uploader's disk is lost with that disk. So each upload in parts first stores an empty object as a note, which costs two requests for each run above 16 MiB.
Deleting a note aborts the upload, and the collector and the erasure already deleted such leftovers. The mock in the upload tests had to learn to ignore notes.

An erasure in a versioned bucket only added delete markers, and said that it was done. It now deletes the old versions too, which was tested against both stores. Keys that may not list versions still work in a bucket that has none.

## Objects of a lost history

The collector deleted any object whose log indexes a committed run covered. After a vouch that includes objects of the lost entries, which the manual says stay. An object must now end at one of the committed run's cuts, with its digest.

## A status that kept an error

Seed 12900898 of the long search ended with "cannot archive old history" a minute after the outage. We first blamed the scrub's pause. It failed again in 2 of 6 runs at 3835a9c, and the story showed otherwise: the error was set 1's, on a server that also held a busy set 0.
One loop served all sets, and stayed with a set for as long as it had more to upload. So set 1 was never tried again, and never archived either. The cure is a loop for each set.

## The steps in full

1. One node of the set checks that the archive is [the cluster's own](bugs/empty-bucket-passes-for-the-archive-after-a-trim.md), and that a majority
   [finds a probe there](bugs/unmounted-share-passes-after-leader-change.md). It uploads the run unless a sound object is there, and reads all of it back.
2. Once a majority of the set finds the object and another probe, the leader commits the run's name.
3. Each node fetches the run's index, makes the same checks, [reads the whole object](bugs/second-upload-overwrites-archived-run.md), and only then deletes its own copy.

So a node on which the shared folder is not mounted keeps its runs, and `driftproof status` says why. A node also refuses to upload to an archive
that holds none of the runs that were moved earlier. A server with no peers makes the cluster's folder in the archive at its first start, and uploads only while
that folder is there. No node uploads to a folder that `/etc/fstab` lists while nothing is mounted on it. An upload goes in parts of 16 MiB, and each is tried up to ten times.

A replacement node copies only the indexes of archived runs. Retention leaves a small object in place of each run that is wholly trimmed.
