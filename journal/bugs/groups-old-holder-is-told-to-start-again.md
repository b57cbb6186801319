# A group's holder from before a recovery was told to start again

## Found by

An independent test of recoveries under load, three times in Python and once in TypeScript.

## How it showed

A consumer got "wrong cluster" from its pages, just before it heard that its lease was lost. The text said to start the feed again or to make a new group, though the group went on by itself.

## Cause

The holder's position was past the fork, so the refusal was right. But its advice was written for a feed, and for a consumer that keeps its own positions.

## Fix

A share's refusal now says that a holder from before has lost its lease, and that the group goes on by itself. The manual says that a handler may get it. The code is the same, so a program that exits at that code still does.

## What was rejected

A share with no holder could be answered "unavailable", so that its client would wait until it hears of the lease. But a page takes no lease, so other callers would wait for ever. And the share may have a new holder already.

## Cost

None.

## Test

`TestAGroupsHolderFromBeforeARecoveryIsNotToldToStartAgain` in `internal/authority/replica`, which fails without the fix.
