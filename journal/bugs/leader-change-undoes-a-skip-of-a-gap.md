# A change of leader undoes a skip of a gap that a group has not yet passed

## Found by

An independent test of readers.

## How it showed

The share got `TRIMMED` again, and needed another skip. No release had this bug.

## Cause

The state does not know of vouches, so [a gap counts as new under each
leader](old-skip-lets-a-group-pass-a-later-loss.md).

## Fix

The state keeps the term of its last entry. A new leader counts only if its term has leapt, as at a vouch, or has gone
back, as at a restore.

## Cost

One more number in the state of version 4. If every server goes back to an earlier disk and loses its witness, nothing
shows a break in the log. A group's skip from before then covers the gaps that this leaves, though it is still told of them.

## Test

`TestASkipOfAGapOutlastsAChangeOfLeaderButNoVouch` in `internal/server`.
