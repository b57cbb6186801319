# A run was given up though its index was damaged in another place on each node

## Found by

A reading of the code that mends runs.

## How it showed

No node could mend the run, and `set accept-loss` gave up all of it.

## Cause

Mending needs a sound index of its own, and a node whose footer was damaged did not even offer its file.

## Fix

Copies with one name have the same bytes. A node fetches its peers' files, and takes each part of the index that fails its checksum from the next copy. It then mends the blocks as before. Copies that were merged or trimmed differently cannot help each other in this way.

## Cost

While a run stays damaged, each try fetches its copies a second time.

## Test

`TestARunWhoseIndexIsDamagedInAnotherPlaceOnEachNodeIsMended` in `internal/storage`.
