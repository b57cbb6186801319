# During `set replace`, appends wait for the whole copy if the old node and one other fail

## Found by

It was noted with [the change that lets a replacement be cancelled](../copying-and-cancelling.md#a-cancel-that-did-nothing).

## How it showed

With two of a set's three members down, appends wait until the new node has copied the set, or one of the two is back.

## Cause

Both lists of members are in force during a change, and the old one has no majority. A set that is not changing stops in the same case, and stays stopped.

## Fix

**It is still open.** Three ways were worked through on paper, and none is safe as a small change. Let the members be A, B and C, with N to replace A, and let A and B be silent.

- **End the change at once.** Events that A and B confirmed may be on no running node, and the rest of the history is on C alone. The
  command would then tell the operator to delete A, which may only be paused and have the last copy.
- **Count the receipts of C and N as a majority.** Then A and B return, and the operator cancels the change and deletes N, as the command
  allows. Those appends are now on C alone, and A and B, a majority of the members, lack them. The loss of one disk would lose confirmed events.
- **Forbid the cancel first, by a new step in the log.** That is safe, but takes away the operator's way back just when two nodes are
  away, and needs a new rule in apply, in the doors and in `set accept-loss`. It helps only if C has every unsealed bundle. Otherwise
  nothing can be sealed, and appends stop after 24 windows.

A set of three is promised to survive the loss of one node, and here it has lost two. Appends only wait, and go on once either is back.

## Cost

None.

## Test

The expected failure `record/replacement-stops-appends-after-two-failures`.
