# A group that was moved to a time still to come got earlier events

## Found by

An independent check of clients' records against the promises, on real processes.

## How it showed

A seek to a time 4 s ahead acted as `--now`.

## Cause

The search never looked past the seek's own log index.

## Fix

The search goes up to the present. Until the time has come, a page is empty and its position is the seek's marker again,
changed so that the share counts as caught up. An earlier release reads that marker as it did the first. Refusing such a
seek would have broken callers whose clocks are a little ahead.

## Cost

A group that is moved to a time ahead of the leader's clock gets none of the events that are labelled before it, as with
a read.

## Test

`TestAGroupWaitsForATimeThatIsStillToCome` in `authority/replica`.
