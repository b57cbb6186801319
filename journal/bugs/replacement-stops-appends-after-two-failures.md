# During `set replace`, appends wait for the whole copy if the old node and one other fail

## Found by

It was noted with [the change that lets a replacement be cancelled](../copying-and-cancelling.md#a-cancel-that-did-nothing).

## How it showed

It follows from the rules, and was not run again. With two of a set's three members down, appends wait until the new node has copied the set, or one of the two is back.

## Cause

Both lists of members are in force during a change, and the old one has no majority. A set that is not changing stops in the same case, and stays stopped.

## Fix

It is not fixed. Two ways were considered, and neither was built.

Ending the change at once would leave the events on one running node, and tell the operator to delete the old one, which may only be paused. That buys availability with safety.

Letting the next members alone store appends is safe only if the change can no longer be cancelled. It needs a new step in the log, and a new rule in apply and in the doors. It also helps only if the one node has every unsealed bundle, or else nothing can be sealed and appends stop after 24 windows.

## Test

None.
