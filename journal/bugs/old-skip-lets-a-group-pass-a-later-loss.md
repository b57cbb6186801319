# An earlier skip let a group pass a later loss, and a later one did not always

## Found by

An independent test of readers.

## How it showed

After `group skip --trimmed`, a loss was accepted, and the group passed its gap with no error. The other way round, a
skip after the loss did not free the group while its set took appends. No release had either bug.

## Cause

[A gap was dated](group-skip-cannot-pass-a-gap.md) by the end of the stretch of the log that held it. That can be before
the loss, and in an open window it moves on with every append.

## Fix

Accepting a loss now logs an entry, and the state keeps its index. A vouch can leave a gap too, and the state does not
know of vouches, so it also keeps the index at which the latest leader began. A gap counts as gone since the later of
the two.

## Cost

One more number in the state of version 4. At first [any change of leader undid a
skip](leader-change-undoes-a-skip-of-a-gap.md).

## Test

`TestALostBundleCostsItsStreamsNoEarlierEvent`.
