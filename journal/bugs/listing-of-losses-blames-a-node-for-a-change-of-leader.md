# A listing of losses blamed a node for a change of leader

## Found by

`TestASetGoesOnOnceTheLossOfAllItsDisksIsAccepted`, which failed once on a busy machine when a slow disk moved the leadership.

## How it showed

`set accept-loss` was refused with "every node must take part, even if on an empty folder, and node 101 of set 1 did not: context canceled". That node was well.

## Cause

The search runs for as long as its leader's term. When that ended, each call to a node failed, and the first failure was reported as a refusal.

## Fix

Any failure after the end of the term is now "unavailable", so the client asks the next leader.

## Cost

None.

## Test

`TestAListingOfLossesBlamesNoNodeForTheEndOfItsLeadersTerm`, which failed 4 times of 4 without the fix.
