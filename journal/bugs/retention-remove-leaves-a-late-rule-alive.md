# `retention remove` did not withdraw a rule that was still on its way

## Found by

An independent test of the operator's tools, on real processes.

## How it showed

A mistaken `retention set` timed out on a slow path. `retention remove` then said that there was no such rule. The first
command arrived afterward, and its rule deleted 99 of 100 events.

## Cause

The command line listed the rules, and sent nothing if the rule was not among them. So the log had no later stamp that
would have voided the late copy.

## Fix

The removal is always sent, and only then is a missing rule reported. The other commands that look before they act
either create something, or are sent whatever they find.

## Cost

None.

## Test

`TestRemovingARuleThatIsStillOnItsWayWithdrawsIt` in `cmd/driftproof`.
