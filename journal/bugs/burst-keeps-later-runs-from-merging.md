# One burst kept all later runs from their second merge

## Found by

The simulation, whose seed 2256 stayed "behind with merging". We first blamed a setting of the simulation, and changed that. An independent check then printed the runs' levels.

## How it showed

A real server took 110 MB in one window, and then 1,472 small windows. It had 93 runs of the first level and none of the second. Release 038032ff does the same.
Doors slow writers down once 288 such runs wait, which takes a month of windows that last 10 minutes.

## Cause

Small groups are merged at once, and a large one only when 240 runs of its level wait. But groups are counted off only after runs of a higher level. So one large group of windows held up all the runs of the
first level that came after it, and with small windows its own turn never came.

## Fix

A group of windows is also due once more than 120 runs of the first level follow it. With the simulation's earlier setting, that seed then passed 6 runs of 6, where it had passed 2 of 10.

## Cost

Such a group is merged earlier.

## Test

`TestABurstDoesNotKeepLaterRunsFromBeingMerged` in `internal/storage`.
