# Erasing by patches

## The problem

A stream has an event or two in nearly every run, so [erasing](erasure.md) it rewrote every object. Each was downloaded, written to the leader's disk, uploaded, and read back three times.
At 30 days of Harborline that is 5,013 objects and 93 TB, and was put at two weeks. The target is a day.

## The roofline

What must change in an object of 18 GB is one block of 11 KB, and the index of 55 MB. A store cannot change an object, but it can make a new one from ranges of another.
These rows are worked out. They assume 20 ms for a request, 90 MB/s for a connection or a copy, and 750 MB/s for a node that reads.

| For 30 days | Through the node | Its processor | Time |
| --- | --- | --- | --- |
| Rewrite, one object at a time | 465 TB | Unpacks all events twice | Two weeks |
| Rewrite on all three nodes at once, streaming, with one read-back | 279 TB | The same | 23 hours if each node gives it all of that, beside the appends |
| Patch, and read back before the commit and before the deletion | 188 TB | 3 s an object | 2 days |
| **Patch, and compare the store's checksum** | 2 TB | The same | 13 hours, at 9 s an object |
| The same with four objects at once | 2 TB | 1.3 cores | 5 hours, which the minute of grace before each deletion bounds |

The third row is what a store without checksums gets. The second and the last were not built: one object at a time meets the target, and needs no rules for jobs side by side.
The copies are 5.5 million requests, or $28.

## Decisions

**Every block stays at its offset.** A block that loses events is compressed again, and padded to its old size. Moving the later blocks would have been no change of format. But the index of subjects
names stretches of 16 KiB, and has too few bits to tell which of a stretch's blocks a key is for, so all 18 GB would have been unpacked for their subjects. Now only the changed stretches get new keys.
A part of the upload is also either the old object's or not, at the same offset, so the store's side needs only a name and a test.

**Anything unusual gets the rewrite.** That is a run of up to 64 MiB or of an earlier format, one with gaps, one that loses half of its events or 64 MiB of blocks, one that would be mostly padding, a block that grows,
a count of keys that passes a power of two, a move under way, and any failure. So patches add no state in which an erasure must wait.

**A patch is an upload like any other from its commit on.** The ledger, adoption and the gate are as they were, and one that a leader leaves uncommitted is a stray, for which there were rules.
It is checked against the old run as a merge is, but for the unchanged blocks, whose checksums are compared in the two indexes.

**The store's checksum counts as reading back, for ten minutes and only for the node that had the object made.** The CRC-32C of the whole follows from the blocks' own, which the index has.
The store works out its own from the bytes that it has joined. The node never tells it the expected one, which a store might just repeat. It never counts where a copy on a disk would go for it, nor in the scrub.
What is given up is noticing rot in the minute between the two checks, which is like rot a minute later. `models/patch.pml` has three rules that lose events: trusting the copy, telling the checksum, and writing over an object.
The last relied on the store's conditional writes, [until Ceph was seen to ignore them](bugs/deposed-leaders-patch-replaces-a-sound-object-on-ceph.md).
A patch that rots after its commit loses nothing. In a trial on Ceph the old object stayed and the erasure waited, until `set accept-loss` took all 900 events from it.

**Followers evict the new indexes once the leader has written their copies.** No node but the leader knows a run to be clean, so the others kept every new index until the end: 275 GB at 30 days, and 3.4 TB at a year. Rewrites had that fault too.

## Measured

`BenchmarkErasure` erases a small stream from two objects of 1 GiB. These are single runs on four cores of a busy machine, which the store shares.

| Store | It does | Time | Uploaded | Read |
| --- | --- | --- | --- | --- |
| The mock | Copies and checksums | 6.9 s | 8 MB | 18 MB |
| SeaweedFS 4.18 | Copies | 10.4 s | | Each patch twice |
| MinIO of January 2025 | Copies | 9.8 s | | Each patch twice |
| The same, when every patch failed and its run was rewritten | | 61.5 s | | |

Most of the mock's time is its own joining of the parts. `BenchmarkPatch` makes and checks the patch of a run with 12 MB of index in 0.69 s, from which the 3 s are extrapolated. None of its 20 patches was refused.
`TestPatchesInS3SurviveKills` got through 27 kills with power cuts on SeaweedFS. An object of 74 MB that 0.6.0 had written there was patched while each server was killed in turn.

**No real store at hand gave a checksum,** so that step has met only our mock, which follows Amazon's documents. No object of 18 GB was tried, for lack of disk.

## Wrong guesses

- A store that lacks a feature seemed sure to say so with status 400 or 501. MinIO takes the upload with a checksum and then copies nothing into it, which showed as a store that cannot tie an upload to its bucket. Every patch became a rewrite, and the test with kills passed all the same.
- Sixteen patches on their way seemed enough at any size. One of 140 simulated runs (seed 901575) had 1,236 small objects, and its erasure ran out of time, since each sixteen waited for the grace before deletion. The bound is now by bytes too.
- A patch that is damaged after its check seemed to mend itself, as a rewrite does while the leader still has it. But no disk has a patch. The old object stays, and the case is that of any damaged object.

## What is left

The locators of the patched runs are made again from their events, which reads the 93 TB after all, in the background. Until then those runs are looked up directly, which took 8.6 s for 30 days.
That is four days of one core at 30 days, and was so before. A patch keeps each page's number and each block's stretch, so a locator could be carried over by dropping a few entries.
But only the leader's memory says that one run is a patch of another, and a wrong carry would keep an erased subject's hash, so it was not built.
