# A change of leader undoes a skip of a gap that a group has not yet passed

## Found by

An independent test of readers.

## How it showed

The share got `TRIMMED` again, and needed another skip. No release had this bug.

## Cause

The state does not know of vouches, so [a gap counts as new under each
leader](old-skip-lets-a-group-pass-a-later-loss.md).

## Fix

It is still open, and no fix has been tried. The lead is to count only a leader whose term has leapt, as it does at a
vouch.

## Cost

None yet.

## Test

The expected failure `repairs/leader-change-undoes-a-skip-of-a-gap`.
