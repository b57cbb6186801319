# After a halt, a reader was told to discard a trimmed stream's rows

## Found by

An independent test of restores.

## How it showed

A reader had 12 events, of which ten were trimmed and two were lost in a halt. Its read and its feed both told it to discard all, though the cluster could not give the ten again.

## Cause

Only the refusal of a mark with a known fork looked at the stream's first number.

## Fix

One function words every refusal of a mark that can name no lost number. If the stream has been trimmed, it says to keep and check the events below the first number. The feed's refusal says so too.

## Cost

None.

## Test

`TestARefusalThatNamesNoLostNumberSparesTrimmedEvents` and `TestAFeedOfALostHistoryIsWarnedOfTrims` in `internal/authority/query`.
