# A node that was away for long missed the damage in an old object, and dropped the last copy

## Found by

Reading, when [the rule for last copies](lagging-server-drops-the-last-copy-with-its-log.md) was written.

## How it showed

A storage node had 80 events in bundles, and was away while its peers archived them and 36 further runs. One block of that object was damaged. The node returned, and dropped the bundles.

## Cause

A bundle names a window, and a run only a stretch of the log. Counting runs back from the present bounds where the bundles' events can be, but after a long absence that bound takes in most of the archive.
So the node read the 32 newest objects whole, and only opened the others. Those are the wrong ones: its bundles belong to the oldest objects of its absence.

## Fix

The missing rule is that **no object replaces bundles unless all of it has been read.** So the node must know which few to read. It now saves the cut through which runs have replaced its bundles, with that window's number, in the file `replaced`.
A run has at least one window, and a bundle counts at most 25 windows after the one that it names. So counting runs forward from that cut bounds the other side. The file names its epoch, and counts for nothing after a recovery.

| Option | Why not |
| --- | --- |
| Read every object that the count from the present allows | A node that has missed 10,000 windows would read 10,000 objects, and an erasure would wait for that |
| Look the bundles' numbers up in the indexes | A publish and a block's save get their numbers only from the verdict |
| Have a run say how many windows it has | It is a new format, and says nothing of the runs that exist |

A node that had left a set had the same fault in an erasure. It read the members' copies of its runs before it deleted those, but not the objects of its bundles. It now reads the objects in the same span.

## Cost

A storage node syncs one more small file for each window, and at most once a second. After a long absence it reads about 30 objects whole, as before, and opens no others for this.
A node with no such file, as at its first start of this release or after a recovery, has only the count from the present. If it was also away for long, it reads that many objects whole, and an erasure waits meanwhile.
An earlier release ignores the file, and does nothing that makes it untrue.

## Test

`TestANodeThatWasAwayForLongFindsTheDamageInAnOldObject` in `internal/server`, and `TestANodeThatHasLeftASetKeepsItsBundlesUntilItHasReadTheirObject` in `internal/storage`.
`TestANodeThatWasAwayReadsOnlyTheObjectsThatFollowItsLastRun` there checks the bound. The flaws `SKIP_OLD` and `EARLY_SAVE` of `models/kept.pml` show the rules that fail.
