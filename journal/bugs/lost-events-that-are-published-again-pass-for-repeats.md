# Lost events that are published again pass for repeats

## Found by

An independent reading of the code.

## How it showed

An inbox's event was gone from every disk, and `set accept-loss` gave it up. Its producer published it again under the same id. That was confirmed, and nothing was stored.

## Cause

An inbox keeps each producer's next number, but not where its events went. An accepted loss leaves that number as it was.

## Fix

It is not fixed, and is a known issue. Three ways were worked through on paper, and none was built.

- Taking the producers' numbers back would store their surviving events twice.
- Refusing all repeats from before the loss would also stop producers that lost nothing, such as one that reads its file from the start after each restart. It needs new state for each producer, too.
- Refusing only the lost events needs a record of whose they were, which the state does not have.

## Cost

None.

## Test

`TestKnownBugLostEventsThatArePublishedAgainPassForRepeats` in `internal/server`.
