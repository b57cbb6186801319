# Archived runs' indexes as a cache

## The problem

Every node kept the index of every archived run. With runs of 256 windows that is about 55 MB each, or 3.4 TB a year, and 53 TB if every event has a subject. Those are extrapolated from a run of a sixteenth of the size.

## Options

| Option | Why or why not |
| --- | --- |
| The pieces used last, in files of their own | A second store with its own erasure, checks and repair. Old reads are spread evenly, so few would hit |
| No file at all for an older run | The folder is the node's record of its runs, which every recovery and repair relies on |
| **The newest indexes whole, and an empty file for each older run** | Chosen. `Catalog.Hold` reads an empty one's index from the object, so no other code knows |

[Locators](locators.md) point at a run's pages, so a read of an old run needs 4 KB of its index and not its top of 560 KB. The cache thus saves such a read two requests of three, and matters more for upkeep.
The default of 50 GB holds about five days.

## Safety

- An index is emptied only after the object's own and its second copy have been read through, and only at version 7. So the index of a lost object stays.
- A failure in an object's index is reported as the object's, and never has the local file repaired. We forgot at first to let an empty file pass the scrub, and the simulation caught the repairs that followed.
- An older archive keeps its indexes until it has its locators. With neither, a lookup at 30 days took 8.6 s, where it had taken 0.3 s.
- A node fills its cache again by itself, as after a new disk or a larger `--index-cache`.
- If an object is lost and a node has no index of it, `set accept-loss` removes the empty file. The node is then like one that never fetched the run, for which there were rules already.
  We first taught the survey a third state, which missed the search for other copies. Those rules [had gaps of their own](bugs/put-back-archive-needs-an-index.md).

## What it costs

An erasure, a recovery and a rule by size read the evicted indexes from the archive, one run after another.
The second copies add as much to the archive as a node has saved, which is about 1.4% for Harborline (worked out from 15 TB and 1,100 TB).

## The second copy

The first version left one copy of an evicted index, so [one bit could cost an object](bugs/evicted-index-had-one-copy.md). These options were weighed, and only the chosen one was built. Nothing was timed.

| Option | Why or why not |
| --- | --- |
| The index twice in the run's object | Erasure, expiry and moves would need no change. But it is a new run format, the objects of earlier releases would have to be written again whole, and a cut-off object loses both |
| A copy of only the footer and the top | A hundredth of the bytes. But a damaged page still costs its blocks |
| A copy among the locators | A move deletes those, and any node may drop one |
| The node that leads writes a copy with each upload | Every archive pays, even one that never evicts, and old objects need a second mechanism |
| **An object with the run's stem, written by whichever node is about to evict** | Chosen. The collector and an erasure already judge a name by its stem, and the objects of earlier releases need no rule of their own |

- A node that meets damage fills its empty file from the copy, and tries the read again. From there on it is a node that has the index, and the earlier repair mends the object.
  Falling back inside the reader would have missed the references that a locator's read takes unchecked.
- The scrub and `verify` check the copy of an index that the node has evicted, and write it again from the object. The node that leads also lists the copies every six hours, and after a move.
- A new disk takes a run from its ledger only if the copy is listed. It does not read that copy, which would take a year's 15 TB: the node that wrote it has, and evicts nothing until then.
  So it now needs the archive to answer first, and it fetches the indexes of an older archive until some node has evicted them.
- A copy is uploaded by the rule of `models/locator.pml`. While an erasure may concern a run, its index is evicted only if the copy is there already.
- Each node of a set may upload the same copy at once. That is 55 MB beside an object of 18 GB, so we let them.
