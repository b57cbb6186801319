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

- An index is emptied only after the object's own has been read through, and only at version 7. So the index of a lost object stays.
- A failure in an object's index is reported as the object's, and never has the local file repaired. We forgot at first to let an empty file pass the scrub, and the simulation caught the repairs that followed.
- An older archive keeps its indexes until it has its locators. With neither, a lookup at 30 days took 8.6 s, where it had taken 0.3 s.
- A node fills its cache again by itself, as after a new disk or a larger `--index-cache`.
- If an object is lost and a node has no index of it, `set accept-loss` removes the empty file. The node is then like one that never fetched the run, for which there were rules already.
  We first taught the survey a third state, which missed the search for other copies. Those rules [had gaps of their own](bugs/put-back-archive-needs-an-index.md).

## What it costs

The nodes' copies could mend an object whose index was damaged. For an evicted run they no longer can, and damage to its top loses the whole run.
An erasure, a recovery and a rule by size read the evicted indexes from the archive, one run after another.
