# A partition that had stored nothing skipped dropped items in silence

## Found by

An independent test of the clients and connectors.

## How it showed

A worker held an empty partition and stopped. The source took five items and dropped them. The next worker began at the
sixth, with no error.

## Cause

`ResumeSource` saved no cursor until the first item, so each grant counted as the first, and began at the oldest item
that was kept.

## Fix

At a grant with no cursor, it sends a cursor for the starting place, with a dash for the last item. Workers of the
earlier release read that cursor too.

## Cost

Each partition saves one more cursor in its life. An empty topic that is created again now stops its partition until a
seek, since nothing shows that it stayed empty.

## Test

`TestASourceThatHasStoredNothingStillNoticesDroppedItems`.
