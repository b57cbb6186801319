# Tokens go down after a restore that has no record of an earlier, higher floor

## Found by

A reading of the journal and the code. An independent test then showed it on real processes.

## How it showed

A backup was restored with an `--above` that was far ahead of the clock. A copy of it was then restored on another
machine, and that cluster granted lower tokens.

## Cause

The floor is the time, unless a record shows a higher one. The second machine had no record.

## Fix

No restore can tell by itself. Take two histories, which both end with a restore of a copy of the backup on a new machine at one o'clock.

| | Before that |
| --- | --- |
| A | The backup has never been restored |
| B | It was restored on another machine, whose clock or `--above` put the floor at X |

The last restore has the same file, flags and clock in both, and no record, so it does the same in both. In A it must choose some floor F, or no first restore works unaided. In B the tokens then go down if X is above F.

So the earlier restore would have to refuse every such X. It could refuse an `--above` that is ahead of its clock, but then a database that has such a token would refuse the cluster's workers until the clock had caught up.
Nor would that be enough. A clock that is a year ahead gives that restore the same inputs as a right clock a year later, when it must go on. [The token floor](../token-floor.md#why-the-last-case-stays) has the other options.

The tester proposed to demand `--above`, or a flag that says that there was no earlier restore, wherever there is no
record. We first refused, since whoever does not know of the other restore would give the
flag. But `--above` alone needs no such knowledge: the databases know their highest token, whatever restores there were. So every restore with `--server` or `--member` now demands it.

## Cost

The operator must look that token up in an emergency.

## Test

`TestARestoreForProductionNeedsATokenAndAnOldClusterThatIsSilent` in `internal/testing/operations`.
