# A run from before a restart counted toward a seal unchecked

## Found by

`TestAnErasureDeletesARunThatWasFoundWrong`, which failed once under the race detector. Its output was not kept, and over 500 more runs passed, most on one crowded core.
Delaying the nodes' first look at their peers made it hang, so this is the likely cause.

## How it showed

A node started with a wrong run of an unsealed window. A peer sorted the window before either had seen the other's list, and the two reports sealed it.
A sealed run is never compared again, so the wrong one stayed.

## Cause

A node checked its own run only when it saw a peer with another. What it had sorted, checked or seen disputed was forgotten at a restart.

## Fix

A node checks an unsealed run against its bundles, unless this process has made it or a peer has the same bytes.

## Cost

One more read of the unsealed runs that only this node has, after a restart.

## Test

`TestARunFromBeforeARestartIsCheckedBeforeItCountsTowardASeal` in `internal/storage/plan`.
