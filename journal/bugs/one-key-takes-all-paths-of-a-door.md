# One key could take all paths of a door

## Found by

An independent reading of how keys and limits are enforced.

## How it showed

Each exchange of a spare pass gives a new ticket, and each ticket can open a path. One key took all that were free, and another key's opening failed.

## Cause

The limit was the door's alone, where connections also have a share for each key.

## Fix

A key may hold 15 paths for each that it leaves free, as with connections.

## Cost

A fleet with one key gets 122,880 paths at a door, where it got 131,072. Further clients use their connections.

## Test

`TestOneKeyLeavesPathsForOthers` in `internal/door`.
