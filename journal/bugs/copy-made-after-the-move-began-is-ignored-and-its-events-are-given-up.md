# A copy that arrived after the move had begun was ignored

## Found by

An independent test of archives and restores.

## How it showed

The old share died, the operator moved at once, and then put its backup at the new address. The repeated command did nothing, and `set accept-loss` gave those events up.

## Cause

Only the first command looked for a copy.

## Fix

Every attach, move and forget takes over the cluster's other folders at the address, and `set accept-loss` is refused while there is one. `archive forget` is also refused while the old address still gives an object that has not moved. See [searching before a loss](../searching-before-a-loss.md).

## Cost

`archive forget` needs the present address to answer.

## Test

`TestACopyThatArrivesAfterTheMoveHasBegunIsTakenOver` in `internal/server`. `TestAPlaceThatStillGivesAnUnmovedObjectIsNotOutOfReach` in `internal/storage`.
