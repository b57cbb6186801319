# An archive that was put back stayed degraded if no node had a lost object's index

## Found by

The simulation, once two thirds of its archives had [evicted indexes](../index-cache.md). The same state could be reached before, with every node on a new disk.

## How it showed

An earlier copy of the archive took the place of objects that had since been merged. `set accept-loss` gave up no event, but it was refused for good, or the
status went on naming a lost object. Seeds 40, 51, 103 and 119 showed it in some of their runs.

## Causes, and their fixes

| Cause | Fix |
| --- | --- |
| A node that had only an empty file did not count as lacking the run, so it took no earlier object in its place | A survey first removes such a file, once the object is confirmed lost |
| The earlier objects were taken as runs, but never merged, so nothing replaced the lost one | Parts that cover a lost object exactly are merged, at its level |
| A run that spanned two lost objects was no better than the first by its level or its events, and was never uploaded | A wider run counts as better |
| An object is shown to be of this history by the one after it. If that had no events, it was ignored, or the collector had deleted it | Its name now counts, and it stays while its successor cannot be found |

## Cost

One request before an empty object is deleted.

## Test

`TestALostObjectOfWhichNoNodeHasTheIndexCostsNoEarlierEvent`, and the simulation's step that puts the archive back.
