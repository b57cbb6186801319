# Where the archive is

## The problem

Each node had the archive's address in its own flag, and a set chose its bucket by writing to it. Three known issues came from that.

1. A wrong bucket that answered at the first upload became the archive.
2. An operator who then copied the objects and changed the flags left a bucket behind that no erasure reached.
3. In a store without `UploadPartCopy`, an address that switched three times in one upload left events in a wrong bucket.

Nine earlier fixes had each added a sign by which a set might know its bucket: probes, late probes, markers in two halves, the first object that a process
had read back, the other sets' runs, and a count of refused copies. They filled `marker.go`, `right_archive.go` and half of `sharing.go`.

## What we chose

The log has the address. The leader writes one claim there, a majority of the nodes finds it, and the place is committed. From then on one
predicate says whether a listing is of the archive: it has the claim.

| Question | Options | Choice |
| --- | --- | --- |
| Who attaches? | Only a command, which breaks every released config. Or the nodes' flags, as before | Both. With flags the leader attaches at its first beat, about 40 ms after the election on loopback, and the cluster is not healthy before that try. So the choice is made while the operator watches, and not an hour later |
| How many must find the claim? | All nodes, or a majority | A majority, as for every upload. With all, one dead node or one missing mount stops archiving, which the last release did not |
| May nodes have different paths to one share? | We first assumed not, since the manual said so. But a released cluster with one mount point for each server works | A path is committed as an alias once a new claim shows through it. The old claim would not do, since a copy has it too |
| Between the last restart and `upgrade finish`? | Pause archiving, which needs the least code | It goes on by the old signs, in `earlier.go`. A pause would deadlock: a node that has missed an upload cannot take the index in place of its parts, so the roll never sees a healthy cluster |
| Encrypt each object, and erase by dropping its key? | It would cover every copy anywhere | No. A key that a log going back has lost is a lost object, the objects of earlier releases would still need all of this, and the three issues end without it |

The same signs say where an upgraded cluster may attach: a node finds the claim only in a listing that has its marker, or its committed runs. We had
dropped the probes altogether. A test then showed three servers, each with stray copies under its own mount point, giving up their runs before the attach. So a probe stays for folders that have no claim yet.

In a folder the claim's two marks were files at first. A check that no file from before an erasure survives it then failed, and a job that clears old files would have taken them too.
They are now empty folders. A mount that does not keep those, such as rclone's, cannot be attached, and should be given as `s3://`.

## The move

| Option | Why not |
| --- | --- |
| Copy, switch, then empty | Uploads must stop for the whole copy or be chased, a late commit of an upload to the old place must be refused, it needs a cancel, and twice the space |
| Each set moves its own runs | Objects of a lost history or of a lost set belong to nobody, and would be left or deleted |
| **Switch first, read from both, and have the leader move every object** | Chosen. A late commit is harmless, since its object is moved like any other. Moving back is just another move |

Emptying is the only deletion of a last copy that the system makes, so we looked for ways in which the copy that was checked is the one that is deleted. The new address may be another name of the
same bucket. The store may replicate deletions from the old bucket to the new. A paused leader may wake after the archive has moved back. A probe finds the first of these only if no cache hides it, and finds neither of the others.
So every place is a new folder, `ID.1` and so on. The price is that a mere rename copies everything, one object at a time.

A node that has not heard of the move must leave nothing in the old place. The claim's second mark lets uploads in, and the move deletes it first. An upload shows in the place before it looks for that mark, so either it is refused or the move finds it.
One mark would not do: the move must still know the place after it has closed it, and must not need to write to a bucket that is full.

Each object is read twice at the old place and once at the new. The first read is what keeps damaged bytes from landing on a copy that a node has just put back.

## A log that goes back

A recovery may return to a state from before a move, whose objects are no longer there. So the address only rolls forward, as trims do. What is known of the places is a set that only grows, each node keeps it in a file, and the leader commits what the reports add.
We first had a counter, and then a stage for each place. With either, two histories that each moved the archive could close each other's place. Now the current place is simply the greatest, and all others are emptied into it.
Folders are numbered and not random, so that the same command finds the objects again if every disk has gone back. A restore forgets the places, since its cluster is another.

## A store that cannot copy a part

Only the bucket that began an upload takes its parts, so it is enough to tie the upload to the claim by single requests. `UploadPartCopy` does that in one. Without it, the node begins a twin upload under the same prefix.
One listing of uploads shows both, so they are in one bucket. It completes the twin, and one listing of objects shows that beside the claim. This costs six more requests for each run. MinIO lists no uploads by prefix, but it can copy. A store that can do neither takes no run.
The test tries every pattern of up to three switches between two buckets. Garage itself was not tried.

For 0.7.0 we meant to refuse every store without `UploadPartCopy`, on the word of [a note](bugs/wrong-bucket-takes-a-first-or-a-split-upload.md) from before the twin. But we could not make the fault show.
Twelve requests precede an upload's first event. With the upload begun in the wrong bucket, we routed the other eleven in all 2,048 ways, for both kinds of refusal, and it took no event.
Refusing would have ended archiving and erasures for clusters that use such a store, and ClickHouse's pull request 49390 says that Google's is one. So the twin stays.
`archive attach` and `archive move` now begin a trial upload, and refuse a store that can do neither. A node's `--archive` is still attached, since it may lead to runs of an earlier release, which must stay readable.

## What erasure still leaves

The manual exempted three kinds of bucket. One that was moved away from is now emptied, and a wrong one takes nothing in any store.
The third is a bucket to which a release before version 4 uploaded by mistake. No node recorded that, and the bucket no longer answers at any address that the cluster knows, so no system can reach it. It is a copy like any other.

The same holds if someone copies the bucket, claim and all, and points the same address at the copy. Every request then gets the answer that it would have got had they only made a backup, and the first bucket gets no request at all.
A store's own dates could show that something has changed, but not where the first bucket is now. Only a key for each object would help, and only for new objects.

## A dead node while the archive is down

No change of members ended until a majority had opened every archived object. That guards two things: a node that leaves may be the only one that reaches the archive, or may have the last copy of a lost object.
The first needs a node that answers. The second needs a loss, which the claim now tells from an outage. So a silent node is dropped while the others cannot find the claim, and the command says to keep its folder.
On real processes with the bucket down, `set replace` still waited after 20 s and `member replace` timed out. They now take 0.7 s and 0.4 s.

While an object is known to be lost, the silent node stays until the loss is accepted. No length of silence tells death from a pause, and [a paused node has put the last copy back](bugs/replaced-node-never-puts-back-the-last-copy.md).

## Checks

`models/archive.pml` has an upload, two leaders that move, an erasure and a log that goes back. It is safe in 614,898 states with three places, and each of seven rejected rules is unsafe.
In the simulation an operator attaches the archive in a quarter of the runs that have one, and moves it about in half. Its seed 1043 found that a lone server
moved the archive under an empty mount point: we had taken a command for the operator's word that the share was mounted. It now needs the subfolder to exist, as a lone server's flag always did.
On real processes, a cluster of 038032ff archived at each step of its roll, attached at `upgrade finish`, moved between a bucket and a folder, and found the new place again after all its servers had gone back to before the move.
