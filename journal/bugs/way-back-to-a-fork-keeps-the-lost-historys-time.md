# The advised way back to a fork let a waiting rule delete unread events

## Found by

An independent test of retention beside restores and recoveries. No release has the fault, which came with [positions that outlast a restore](../positions-through-a-restore.md).

## How it showed

A consumer had passed the fork, and went on from the position that its refusal gave. Once it had saved a page, a rule that waited for its group deleted 995 of 1,000 unread events.

## Cause

The position's index went back to the fork, but its time stayed that of the lost history. Each later position kept that time, and retention takes it for how far a group has read. The missing rule was that a time from another history says nothing about this one.

## Fix

`wayBack` clears the position's times. Both kinds of refusal pass through it.

## Cost

The group's lag is too high until it has had its next page.

## Test

`TestTheWayBackToAForkKeepsNoTimeOfTheLostHistory`, which failed without the fix.
