# `set accept-loss` passed over stray copies of one set if another had a loss

## Found by

An independent test of the fix for [copies on nodes of another
set](accept-loss-ignores-copies-on-nodes-of-another-set.md).

## How it showed

A cancelled removal had left copies of set 1 on the nodes of set 2, and a vouch lost a trim that set 1 had carried out.
The command was rightly refused. But once set 3 had lost a bundle too, it gave up 200 events that two nodes held.

## Cause

The check looked for a lost trim only if no set at all lacked a piece.

## Fix

It decides that for each stream.

## Cost

None.

## Test

`TestALostTrimHarmsItsSetsWhateverOthersHaveLost` in `internal/authority/controller`.
